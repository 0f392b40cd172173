package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Keyring;
import java.util.LinkedHashMap;

/** A keyring that accepts its own recent signatures without verifying them. Not thread-safe. */
final class MemoizingKeyring implements Keyring {
  private static final int CAPACITY = 64;

  private record Statement(Domain domain, ByteString message) {}

  private final Keyring delegate;
  private final ByteString ownPublicKey;
  private final LinkedHashMap<ByteString, Statement> statementsBySignature = new LinkedHashMap<>();

  MemoizingKeyring(Keyring delegate, ByteString ownPublicKey) {
    this.ownPublicKey = ownPublicKey;
    this.delegate = delegate;
  }

  @Override
  public Principal getPrincipal() {
    return delegate.getPrincipal();
  }

  @Override
  public ByteString sign(Domain domain, ByteString message) {
    ByteString signature = delegate.sign(domain, message);
    statementsBySignature.put(signature, new Statement(domain, message));
    if (statementsBySignature.size() > CAPACITY) {
      statementsBySignature.pollFirstEntry();
    }
    return signature;
  }

  @Override
  public boolean verify(Principal signer, Domain domain, ByteString message, ByteString signature) {
    return delegate.verify(signer, domain, message, signature);
  }

  @Override
  public boolean verifyWithKey(
      Principal signer,
      ByteString publicKey,
      Domain domain,
      ByteString message,
      ByteString signature) {
    return (signer.equals(getPrincipal())
            && publicKey.equals(ownPublicKey)
            && new Statement(domain, message).equals(statementsBySignature.get(signature)))
        || delegate.verifyWithKey(signer, publicKey, domain, message, signature);
  }
}
