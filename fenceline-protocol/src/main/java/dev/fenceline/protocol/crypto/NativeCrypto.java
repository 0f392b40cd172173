package dev.fenceline.protocol.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;

/** The provider of signatures and keys, which unpacks a native library when it is first used. */
final class NativeCrypto {
  private NativeCrypto() {}

  static AmazonCorrettoCryptoProvider getProvider() {
    Throwable error = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
    if (error != null) {
      throw new IllegalStateException(
          "cannot load the native cryptography library, which needs x86-64 Linux and a writable java.io.tmpdir=%s without the mount option noexec: %s"
              .formatted(System.getProperty("java.io.tmpdir"), error.getMessage()),
          error);
    }
    return AmazonCorrettoCryptoProvider.INSTANCE;
  }
}
