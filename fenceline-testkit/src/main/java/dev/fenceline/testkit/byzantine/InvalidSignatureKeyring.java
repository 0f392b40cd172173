package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Curve;
import dev.fenceline.protocol.crypto.KeyAgreement;
import dev.fenceline.protocol.crypto.Keyring;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * With {@code isInvalidSigner}, invalidates half of its commit votes and batch signatures, to which
 * its node then adds valid MACs. It accepts such signatures from all signers, so faulty leaders
 * propose them and put them in proofs.
 */
record InvalidSignatureKeyring(Keyring delegate, boolean isInvalidSigner) implements Keyring {
  @Override
  public Principal getPrincipal() {
    return delegate.getPrincipal();
  }

  @Override
  public @Nullable KeyAgreement createKeyAgreement() {
    return delegate.createKeyAgreement();
  }

  @Override
  public Curve getCurve() {
    return delegate.getCurve();
  }

  @Override
  public ByteString sign(Domain domain, ByteString message) {
    ByteString signature = delegate.sign(domain, message);
    return isInvalidSigner && hasMacs(domain) && message.hashCode() % 2 == 0
        ? invertLastByte(signature)
        : signature;
  }

  @Override
  public boolean verify(Principal signer, Domain domain, ByteString message, ByteString signature) {
    return isAccepted(
        domain, signature, candidate -> delegate.verify(signer, domain, message, candidate));
  }

  @Override
  public boolean verifyWithKey(
      Principal signer,
      ByteString publicKey,
      Domain domain,
      ByteString message,
      ByteString signature) {
    return isAccepted(
        domain,
        signature,
        candidate -> delegate.verifyWithKey(signer, publicKey, domain, message, candidate));
  }

  private static boolean isAccepted(
      Domain domain, ByteString signature, Predicate<ByteString> isValid) {
    return isValid.test(signature)
        || (hasMacs(domain) && !signature.isEmpty() && isValid.test(invertLastByte(signature)));
  }

  private static boolean hasMacs(Domain domain) {
    return domain == Domain.COMMIT || domain == Domain.BATCH;
  }

  private static ByteString invertLastByte(ByteString signature) {
    byte[] bytes = signature.toByteArray();
    bytes[bytes.length - 1] = (byte) ~bytes[bytes.length - 1];
    return ByteString.copyFrom(bytes);
  }
}
