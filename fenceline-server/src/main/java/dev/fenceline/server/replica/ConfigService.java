package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ConfigChanges;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.wire.ConfigVote;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.RecordedConfigVote;
import dev.fenceline.protocol.wire.Request;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the group's applied configuration, and votes for the changes that this replica's cluster
 * file has. A vote is an ordinary request, so a leader that omits it is deposed.
 */
final class ConfigService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigService.class);

  /** A vote must fit in a batch, together with the revoked keys. */
  private static final int MAX_FILE_CONFIG_BYTES = Limits.MAX_BATCH_BYTES / 4 * 3;

  private final Principal self;
  private final GroupKeyring keyring;
  private final ExecutionChain chain;
  private final Consumer<ClusterConfig> onApplied;
  private ClusterConfig file;
  private GroupConfig fileConfig;
  private @Nullable GroupConfig appliedConfig;
  private Set<ByteString> revokedKeys = Set.of();
  private @Nullable GroupConfig nextConfig;
  private ByteString nextDigest = ByteString.EMPTY;

  /**
   * {@code onApplied} gets the cluster file with the members of each newly applied configuration.
   */
  ConfigService(
      ClusterConfig file,
      GroupKeyring keyring,
      ExecutionChain chain,
      Consumer<ClusterConfig> onApplied) {
    this.self = keyring.getPrincipal();
    this.keyring = keyring;
    this.chain = chain;
    this.onApplied = onApplied;
    this.file = file;
    this.fileConfig = createFileConfig(file, self.group());
  }

  GroupConfig getFileConfig() {
    return fileConfig;
  }

  /** Returns the configuration that the next block must carry: the group's first, or none. */
  @Nullable GroupConfig getBlockConfig() {
    return chain.getGroupConfig() == null ? fileConfig : null;
  }

  /** Adopts the members of an edited file. Its terminals and settings need a restart. */
  void onClusterFileChanged(ClusterConfig editedFile) {
    ClusterConfig mergedFile = file.withMembers(editedFile.members());
    try {
      GroupConfig mergedConfig = createFileConfig(mergedFile, self.group());
      GroupConfigs.checkFixedEntries(mergedConfig, fileConfig);
      fileConfig = mergedConfig;
      file = mergedFile;
      updateNextConfig();
    } catch (ConfigException exception) {
      LOGGER.error("Ignoring the edited cluster file: {}", exception.getMessage());
    }
  }

  /** Adopts the configuration of the last executed block. It is cheap unless that has changed. */
  void synchronizeConfig() {
    GroupConfig previous = appliedConfig;
    GroupConfig applied = chain.getGroupConfig();
    appliedConfig = applied;
    if (!Objects.equals(applied, previous)) {
      GroupConfig effective = Objects.requireNonNullElse(applied, fileConfig);
      revokedKeys = Set.copyOf(effective.getRevokedKeysList());
      keyring.setMemberKeys(GroupConfigs.getMemberKeys(effective));
      updateNextConfig();
      onApplied.accept(GroupConfigs.applyConfig(file, self.group(), effective));
    }
  }

  /** Returns whether the key by which this replica's file admits {@code peer} is revoked. */
  boolean isRevoked(Principal peer) {
    ClusterConfig.Member member = file.members().get(peer);
    return member != null && revokedKeys.contains(member.publicKey());
  }

  long getGeneration() {
    return appliedConfig == null ? 0 : appliedConfig.getGeneration();
  }

  boolean isChangePending() {
    return nextConfig != null;
  }

  /** Returns this replica's vote, unless the group has recorded it. */
  Optional<Request> createVote() {
    RecordedConfigVote recorded = chain.getEngine().getConfigVote(self.index());
    synchronizeConfig();
    if (recorded.getConfigDigest().equals(nextDigest)) {
      return Optional.empty();
    }
    ConfigVote.Builder vote = ConfigVote.newBuilder().setVoteNumber(recorded.getVoteNumber() + 1);
    if (nextConfig != null) {
      vote.setConfig(nextConfig);
    }
    return Optional.of(Request.newBuilder().setConfigVote(vote).build());
  }

  private void updateNextConfig() {
    nextConfig =
        appliedConfig == null
            ? null
            : ConfigChanges.createNextConfig(file, self.group(), appliedConfig);
    nextDigest = GroupConfigs.computeDigest(nextConfig);
    file.members().keySet().stream()
        .filter(this::isRevoked)
        .forEach(
            member ->
                LOGGER.warn(
                    "Ignoring {} in the cluster file: its public_key was revoked; give it a new one",
                    member));
  }

  private static GroupConfig createFileConfig(ClusterConfig file, int group) {
    GroupConfig config = GroupConfigs.createConfig(file, group);
    if (config.getSerializedSize() > MAX_FILE_CONFIG_BYTES) {
      throw new ConfigException(
          "the terminals, coordinators and consumers of the cluster file take %d bytes; the limit is %d"
              .formatted(config.getSerializedSize(), MAX_FILE_CONFIG_BYTES));
    }
    return config;
  }
}
