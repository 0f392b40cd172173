package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.CertificateAuthority;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.Pem;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A cluster file, with the private keys, data and logs of the members that run from it. */
public final class ClusterDirectory {
  private final Path root;
  private final Path dataRoot;
  private final Path logRoot;
  private final ClusterConfig config;

  /** The cluster file as it was read, without the learned changes. */
  private final ClusterConfig fileConfig;

  private ClusterDirectory(
      Path root, Path dataRoot, Path logRoot, ClusterConfig config, ClusterConfig fileConfig) {
    this.fileConfig = fileConfig;
    this.root = root.toAbsolutePath().normalize();
    this.dataRoot = dataRoot.toAbsolutePath().normalize();
    this.logRoot = logRoot.toAbsolutePath().normalize();
    this.config = config;
  }

  /**
   * Reads the cluster file, the host's settings and the learned changes. Throws {@link
   * ConfigException} if any is invalid.
   */
  public static ClusterDirectory open(Path root) {
    ClusterConfig fileConfig = ClusterFileReader.readFile(getClusterFile(root));
    return ofConfig(root, fileConfig)
        .withConfig(
            ClusterFileReader.applyHostSettings(fileConfig, root.resolve("host-settings.json")))
        .loadBundledChanges()
        .loadLearnedChanges();
  }

  /** Like {@link #open}, with the data root and the log root of this directory. */
  public ClusterDirectory reloadFiles() {
    return open(root).withDataRoot(dataRoot).withLogRoot(logRoot);
  }

  /** Returns the paths under {@code root} for {@code config}, without reading anything. */
  public static ClusterDirectory ofConfig(Path root, ClusterConfig config) {
    return new ClusterDirectory(root, root.resolve("data"), root.resolve("logs"), config, config);
  }

  /** Returns the paths of a bundle under {@code bundleRoot}, without this host's settings. */
  public ClusterDirectory getBundle(Path bundleRoot) {
    return ofConfig(bundleRoot, config.withSettings(fileConfig.settings()));
  }

  public ClusterDirectory withDataRoot(Path newDataRoot) {
    return new ClusterDirectory(root, newDataRoot, logRoot, config, fileConfig)
        .loadLearnedChanges();
  }

  public ClusterDirectory withConfig(ClusterConfig newConfig) {
    return new ClusterDirectory(root, dataRoot, logRoot, newConfig, fileConfig);
  }

  private ClusterDirectory loadLearnedChanges() {
    return withConfig(readChanges(getLearnedFile()).applyTo(config, fileConfig));
  }

  private ClusterDirectory loadBundledChanges() {
    ClusterConfig extended = config;
    try {
      for (Path file : ConfigFiles.listJsonFiles(getBundledChangesDirectory())) {
        extended = readChanges(file).applyTo(extended, fileConfig);
      }
    } catch (IOException exception) {
      throw new ConfigException("cannot read " + getBundledChangesDirectory() + ": " + exception);
    }
    return withConfig(extended);
  }

  private LearnedChanges readChanges(Path file) {
    return MembershipJson.readLearnedFile(file, config.clusterId());
  }

  /**
   * Returns whether the configuration has changes that the cluster file lacked when it was read.
   */
  public boolean hasLearnedChanges() {
    return config.getGeneration() > fileConfig.getGeneration();
  }

  /**
   * Adds the changes of the configuration to those in the data root. Returns false if another
   * process is writing there, so that the caller must try again.
   */
  public boolean saveLearnedChanges() throws IOException {
    LearnedChanges saved = readChanges(getLearnedFile());
    if (saved.mergeWith(config, fileConfig).equals(saved)) {
      return true;
    }
    DurableFiles.createDirectories(dataRoot);
    try (LockFile lock = LockFile.tryAcquire(dataRoot, "membership.json.lock")) {
      if (lock != null) {
        writeChanges(getLearnedFile(), readChanges(getLearnedFile()).mergeWith(config, fileConfig));
      }
      return lock != null;
    }
  }

  /**
   * Saves the cluster file of the bundle of {@code member}, and a copy of its changes that the
   * bundle of no other member overwrites. So bundles can be copied to a host in any order.
   */
  public void saveBundleFiles(Principal member) throws IOException {
    DurableFiles.createDirectories(getBundledChangesDirectory());
    writeChanges(
        getBundledChangesDirectory().resolve(member + ".json"),
        new LearnedChanges(config.log().listChangesAfter(0), Map.of()));
    saveClusterFile();
  }

  private void writeChanges(Path file, LearnedChanges changes) throws IOException {
    ConfigFiles.writePublicFile(
        file, MembershipJson.formatLearnedFile(config.clusterId(), changes));
  }

  private Path getBundledChangesDirectory() {
    return root.resolve("changes");
  }

  /** Acquires the lock that a command needs to rewrite the cluster file, or throws. */
  public LockFile acquireMembershipLock() throws IOException {
    return acquireMembershipLock(Duration.ZERO);
  }

  /** Waits up to {@code timeout} for another command to release the lock. */
  public LockFile acquireMembershipLock(Duration timeout) throws IOException {
    LockFile lock = LockFile.tryAcquire(root, "membership.lock", timeout);
    if (lock == null) {
      throw new IOException("another command is changing the members of " + root);
    }
    return lock;
  }

  /** The host's own settings stay out of the file. */
  public void saveClusterFile() throws IOException {
    ConfigFiles.writePublicFile(
        getClusterFile(), ClusterFileWriter.formatFile(config.withSettings(fileConfig.settings())));
  }

  /** Returns the directory with an empty file for each host that a member has moved from. */
  public Path getReplacedHostsDirectory() {
    return root.resolve("replaced-hosts");
  }

  /** Returns the file of the changes that the host has learned. No backup or restore touches it. */
  public Path getLearnedFile() {
    return dataRoot.resolve("membership.json");
  }

  public ClusterDirectory withLogRoot(Path newLogRoot) {
    return new ClusterDirectory(root, dataRoot, newLogRoot, config, fileConfig);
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

  /** Returns the parent of the bundles: one cluster directory for each host. */
  public static Path getBundleRoot(Path root) {
    return root.resolve("hosts");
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

  public Path getAuthorityKeyFile() {
    return getKeyDirectory().resolve("certificate-authority.pem");
  }

  public CertificateAuthority loadAuthority() {
    return parseKeyFile(
        getAuthorityKeyFile(), key -> new CertificateAuthority(config.certificateAuthority(), key));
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

  /** Returns the gateway's file of named tokens, which only an operator creates. */
  public Path getNamedTokensFile(Principal coordinator) {
    return getKeyDirectory().resolve(coordinator + ".tokens.json");
  }

  /** Returns false for the retired keys that a replaced member has left on its old host too. */
  public boolean hasKeys(Principal principal) {
    if (!Files.exists(getSigningKeyFile(principal))) {
      return false;
    }
    return !config.log().collectKeysRetiredAfter(0).containsKey(principal)
        || hasCurrentKey(readKeyring(principal, new Membership(config)));
  }

  /** Throws {@link ConfigException} if the private key is missing or is not the member's. */
  public Keyring loadKeyring(Principal principal) {
    return loadKeyring(principal, new Membership(config));
  }

  /** Like {@link #loadKeyring(Principal)}, for a keyring that follows {@code membership}. */
  public Keyring loadKeyring(Principal principal, Membership membership) {
    config.getMember(principal);
    Path file = getSigningKeyFile(principal);
    Keyring keyring = readKeyring(principal, membership);
    if (!hasCurrentKey(keyring)) {
      throw new ConfigException(
          file + " does not match the public_key of " + principal + " in " + getClusterFile());
    }
    return keyring;
  }

  private Keyring readKeyring(Principal principal, Membership membership) {
    return parseKeyFile(
        getSigningKeyFile(principal),
        text -> new Ed25519Keyring(membership, principal, Pem.parsePrivateKey(text, "Ed25519")));
  }

  private static boolean hasCurrentKey(Keyring keyring) {
    ByteString signature = keyring.sign(Keyring.Domain.BATCH, ByteString.EMPTY);
    return keyring.verify(
        keyring.getPrincipal(), Keyring.Domain.BATCH, ByteString.EMPTY, signature);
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

  /** Creates the key directory of {@code bundle}, with the private keys of {@code members}. */
  public void copyKeys(ClusterDirectory bundle, List<Principal> members) throws IOException {
    DurableFiles.createDirectories(bundle.getRoot());
    Files.copy(getKeyDirectory(), bundle.getKeyDirectory(), StandardCopyOption.COPY_ATTRIBUTES);
    for (Principal member : members) {
      Files.copy(
          getSigningKeyFile(member),
          bundle.getSigningKeyFile(member),
          StandardCopyOption.COPY_ATTRIBUTES);
      Files.copy(getTlsFile(member), bundle.getTlsFile(member), StandardCopyOption.COPY_ATTRIBUTES);
      if (member.role() == Principal.Role.COORDINATOR) {
        Files.copy(
            getGatewayTokenFile(member),
            bundle.getGatewayTokenFile(member),
            StandardCopyOption.COPY_ATTRIBUTES);
        if (Files.exists(getNamedTokensFile(member))) {
          Files.copy(
              getNamedTokensFile(member),
              bundle.getNamedTokensFile(member),
              StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
    ConfigFiles.syncKeys(bundle);
  }
}
