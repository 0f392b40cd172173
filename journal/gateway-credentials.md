# Tokens, TLS and pairs of gateways

One token did everything, so Prometheus could commit. A new token needed a restart, and TLS a proxy.

| decision | options | reason |
| --- | --- | --- |
| Named tokens are one JSON file. | Lines of `name access token`, or a file for each token. | Every prefix of a line file is valid, so a half-written one would drop tokens, or accept a shortened secret. No prefix of a JSON object is valid. |
| Files are polled by content, every 0.5 s. | inotify, modification times, SIGHUP. | Certbot and Kubernetes swap symbolic links, and nobody has to send a signal. |
| The key is checked by a signature. | Leave it to the handshake. | A renewal writes two files, and the pair in between would fail every handshake. |
| PKCS #1 and SEC 1 keys are wrapped with Bouncy Castle's ASN.1 classes. | Netty's PEM reader. | It reads only PKCS #8 without bcpkix, a further jar. |
| nginx has one active gateway and one backup. | Round robin, or a hash of the client's address. | A launch lives in one gateway. Round robin loses every second one. With a hash, slow commits of one group could mark both gateways as failed; the backup has `max_fails=0`. |
| nginx passes a 503 on. | `proxy_next_upstream http_503`. | One group's outage would move all traffic, and lose the launches of the other groups. |

Two parts of the server assumed plain sockets. Spilled responses used sendfile, and now use chunks under TLS. The decoder of pipelined requests was resumed with an empty buffer, which the TLS handler does not pass on.

Not tested: a gateway whose host drops packets. The timeouts for that case are nginx's.
