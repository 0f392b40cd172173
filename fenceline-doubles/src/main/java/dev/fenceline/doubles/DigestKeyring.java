package dev.fenceline.doubles;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;

/** Signs with a digest of the signer, the domain and the message, so a test can sign as anyone. */
public record DigestKeyring(Principal principal) implements Keyring {
  @Override
  public Principal getPrincipal() {
    return principal;
  }

  @Override
  public ByteString sign(Domain domain, ByteString message) {
    return Digests.computeDigest(
        Digests.Domain.PROOF, ByteString.copyFromUtf8(principal + domain.getTag()).concat(message));
  }

  @Override
  public boolean verify(Principal signer, Domain domain, ByteString message, ByteString signature) {
    return new DigestKeyring(signer).sign(domain, message).equals(signature);
  }
}
