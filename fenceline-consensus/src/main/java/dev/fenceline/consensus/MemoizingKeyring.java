package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.ByteStrings;
import dev.fenceline.protocol.crypto.Keyring;
import java.security.MessageDigest;
import java.util.LinkedHashMap;

/** A keyring that accepts its own recent signatures without verifying them. Not thread-safe. */
final class MemoizingKeyring implements Keyring {
  private static final int CAPACITY = 64;

  private record Statement(Domain domain, ByteString message) {}

  private final Keyring delegate;
  private final ByteString ownPublicKey;
  private final LinkedHashMap<Statement, ByteString> signatures = new LinkedHashMap<>();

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
    signatures.put(new Statement(domain, message), signature);
    if (signatures.size() > CAPACITY) {
      signatures.pollFirstEntry();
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
            && isMemoized(new Statement(domain, message), signature))
        || delegate.verifyWithKey(signer, publicKey, domain, message, signature);
  }

  /** Compares in constant time, because the signature of a sealed vote is secret. */
  private boolean isMemoized(Statement statement, ByteString signature) {
    ByteString own = signatures.get(statement);
    return own != null
        && MessageDigest.isEqual(ByteStrings.getArray(own), ByteStrings.getArray(signature));
  }
}
