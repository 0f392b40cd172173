package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.KeyAgreement;
import dev.fenceline.protocol.crypto.Keyring;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A keyring that follows the member keys of the replicated state, so that replicas agree on a
 * batch's signature while their cluster files differ.
 */
final class GroupKeyring implements Keyring {
  private final Keyring fileKeyring;
  private volatile Keyring current;

  GroupKeyring(Keyring fileKeyring) {
    this.fileKeyring = fileKeyring;
    this.current = fileKeyring;
  }

  /** A configuration of rules version 1 has no {@code memberKeys}, so those of the file apply. */
  void setMemberKeys(Map<Principal, ByteString> memberKeys) {
    current = memberKeys.isEmpty() ? fileKeyring : fileKeyring.withPublicKeys(memberKeys);
  }

  @Override
  public Principal getPrincipal() {
    return fileKeyring.getPrincipal();
  }

  @Override
  public Keyring withPublicKeys(Map<Principal, ByteString> publicKeys) {
    return current.withPublicKeys(publicKeys);
  }

  @Override
  public @Nullable KeyAgreement createKeyAgreement() {
    return fileKeyring.createKeyAgreement();
  }

  @Override
  public ByteString sign(Domain domain, ByteString message) {
    return fileKeyring.sign(domain, message);
  }

  @Override
  public boolean verify(Principal signer, Domain domain, ByteString message, ByteString signature) {
    return current.verify(signer, domain, message, signature);
  }
}
