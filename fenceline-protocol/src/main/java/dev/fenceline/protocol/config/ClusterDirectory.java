package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Function;

/** A cluster file, with the private keys, data and logs of the members that run from it. */
public final class ClusterDirectory {
  private final Path root;
  private final Path dataRoot;
  private final Path logRoot;
  private final ClusterConfig config;

  private ClusterDirectory(Path root, Path dataRoot, Path logRoot, ClusterConfig config) {
    this.root = root.toAbsolutePath().normalize();
    this.dataRoot = dataRoot.toAbsolutePath().normalize();
    this.logRoot = logRoot.toAbsolutePath().normalize();
    this.config = config;
  }

  /** Throws {@link ConfigException} if the cluster file is missing or invalid. */
  public static ClusterDirectory open(Path root) {
    return ofConfig(root, ClusterFileReader.readFile(getClusterFile(root)));
  }

  /** Returns the paths under {@code root} for {@code config}, without reading anything. */
  public static ClusterDirectory ofConfig(Path root, ClusterConfig config) {
    return new ClusterDirectory(root, root.resolve("data"), root.resolve("logs"), config);
  }

  public ClusterDirectory withDataRoot(Path newDataRoot) {
    return new ClusterDirectory(root, newDataRoot, logRoot, config);
  }

  public ClusterDirectory withLogRoot(Path newLogRoot) {
    return new ClusterDirectory(root, dataRoot, newLogRoot, config);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public Path getRoot() {
    return root;
  }

  public Path getDataRoot() {
    return dataRoot;
  }

  public Path getLogRoot() {
    return logRoot;
  }

  public static Path getClusterFile(Path root) {
    return root.resolve("cluster.json");
  }

  public Path getClusterFile() {
    return getClusterFile(root);
  }

  public Path getDataDirectory(Principal principal) {
    return dataRoot.resolve(principal.toString());
  }

  public Path getLogFile(Principal principal) {
    return logRoot.resolve(principal + ".log");
  }

  public Path getKeyDirectory() {
    return root.resolve("keys");
  }

  public Path getSigningKeyFile(Principal principal) {
    return getKeyDirectory().resolve(principal + ".signing.pem");
  }

  /** Returns the file that holds the TLS private key and certificate of {@code principal}. */
  public Path getTlsFile(Principal principal) {
    return getKeyDirectory().resolve(principal + ".tls.pem");
  }

  public Path getGatewayTokenFile(Principal coordinator) {
    return getKeyDirectory().resolve(coordinator + ".token");
  }

  public boolean hasKeys(Principal principal) {
    return Files.exists(getSigningKeyFile(principal));
  }

  /** Throws {@link ConfigException} if the private key is missing or is not the member's. */
  public Keyring loadKeyring(Principal principal) {
    config.getMember(principal);
    Path file = getSigningKeyFile(principal);
    Keyring keyring =
        parseKeyFile(
            file,
            text -> new Ed25519Keyring(config, principal, Pem.parsePrivateKey(text, "Ed25519")));
    ByteString signature = keyring.sign(Keyring.Domain.BATCH, ByteString.EMPTY);
    if (!keyring.verify(principal, Keyring.Domain.BATCH, ByteString.EMPTY, signature)) {
      throw new ConfigException(
          file + " does not match the public_key of " + principal + " in " + getClusterFile());
    }
    return keyring;
  }

  /** Applies {@code parser} to the text of {@code file}, and names the file in any error. */
  public static <T> T parseKeyFile(Path file, Function<String, T> parser) {
    try {
      return parser.apply(Files.readString(file));
    } catch (NoSuchFileException exception) {
      throw new ConfigException(
          file + " does not exist; this directory does not hold that member's keys");
    } catch (IOException exception) {
      throw new ConfigException("cannot read " + file + ": " + exception);
    } catch (IllegalArgumentException exception) {
      throw new ConfigException(file + ": " + exception.getMessage());
    }
  }
}
