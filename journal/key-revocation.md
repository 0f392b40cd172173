# Revoking a key

## Problem

An operator removed a coordinator, and later added its index again with new keys. The old keys then committed until the
replicas restarted, and read and streamed for good. There were three causes:

1. TLS checked only the name in a certificate of the cluster's authority, and certificates never expire.
2. Signatures were checked against the file as it was at the process's start.
3. A change of grants travelled in `BlockPayload.config`, which a faulty leader could omit.

## Pinning the connection

| option | result |
| --- | --- |
| A digest of each TLS key in the cluster file | Not built. It needs a second file version, and an upgrade command that sees every member's certificate, which no host's bundle has. Members that were added by hand would be missing. |
| Serial numbers and a revocation list | Not built. An operator who replaces a key and forgets the list has the same hole. |
| **The greeting signs both TLS keys with the member's signing key** | Chosen. The file already pins that key, so a cluster of 0.1.0 gets there by starting the new release. It costs one signature and one verification for each side of a connection. |

The signature names the signer's side and the recipient's TLS key, so a faulty replica cannot present it elsewhere.

A connection used to count against its member's limit of 32 as soon as TLS ended. A revoked certificate could then have used
up its successor's connections without ever greeting, so it now counts from the greeting.

## Ordering the change

| option | result |
| --- | --- |
| Followers refuse any block that lacks their file's change | Rejected on paper. With 3 or 4 edited files neither side has 5 votes, so every rolling change stops the group. |
| Followers suspect a leader that omits their change | Rejected on paper. Three edited files depose every leader. |
| An operator-signed change | Not built. It breaks the documented procedure of editing the file. |
| **Each replica votes for its file's change, as an ordinary request** | Chosen. The existing request timer deposes a leader that omits a vote, and no block depends on a file, so a rolling change no longer costs a leader change. |

A first design tied a vote only to the configuration's generation. A faulty leader could then replay a replica's earlier
vote after each later one, and no configuration would ever have 5. Votes are therefore numbered for each replica.

Batches are verified with the keys of the replicated state. With each replica's own file, the holder of an old key could
have made half of a group reject the other half's blocks while the file was being copied.

The state keeps every revoked key, so a restored old file admits nobody. Such an entry is ignored rather than refused:
a refusal would silently block every later revocation in the same file.

[Changes that the operator signs](key-replacement.md) have since replaced edits of the file.
