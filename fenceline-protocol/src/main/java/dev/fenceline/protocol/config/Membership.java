package dev.fenceline.protocol.config;

import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * One process's current configuration: its cluster file, extended by every change that it has
 * learned. Any thread may read it; only the node's thread changes it.
 */
public final class Membership {
  private final List<Consumer<ClusterConfig>> listeners = new CopyOnWriteArrayList<>();
  private volatile ClusterConfig config;

  public Membership(ClusterConfig config) {
    this.config = config;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Passes each later configuration to {@code listener}, after the listeners added before it. */
  public void addListener(Consumer<ClusterConfig> listener) {
    listeners.add(listener);
  }

  public void removeListener(Consumer<ClusterConfig> listener) {
    listeners.remove(listener);
  }

  /**
   * Adopts an untrusted change. Throws {@link ConfigException} unless it is known, or valid and
   * next.
   */
  public void learnChange(SignedChange change, Keyring keyring) {
    setConfig(verifyChange(config, change, keyring));
  }

  /** Returns {@code config} with an untrusted change, as {@link #learnChange} would adopt it. */
  public static ClusterConfig verifyChange(
      ClusterConfig config, SignedChange change, Keyring keyring) {
    if (!config.log().containsChange(change)) {
      new ChangeValidator(config).checkChange(change, keyring);
    }
    return MembershipChanges.applyChanges(config, List.of(change));
  }

  /** Adopts changes from the replicated state, which were verified before they were ordered. */
  public void restoreChanges(List<SignedChange> changes) {
    setConfig(MembershipChanges.applyChanges(config, changes));
  }

  /** Adopts an edited cluster file. An older file undoes no change. */
  public void replaceFile(ClusterConfig file) {
    if (!file.clusterId().equals(config.clusterId())
        || file.getOriginalGroupCount() != config.getOriginalGroupCount()) {
      throw new ConfigException("the cluster file has another cluster_id or group count");
    }
    ClusterConfig extended = MembershipChanges.applyChanges(file, config.log().listChangesAfter(0));
    if (!extended.log().truncateTo(config.getGeneration()).equals(config.log())) {
      throw new ConfigException("the cluster file has an edited protocol_version");
    }
    GroupConfigs.checkFixedEntries(
        GroupConfigs.createConfig(extended, 0), GroupConfigs.createConfig(config, 0));
    setConfig(extended.withSettings(config.settings()));
  }

  private void setConfig(ClusterConfig newConfig) {
    if (!newConfig.equals(config)) {
      config = newConfig;
      listeners.forEach(listener -> listener.accept(config));
    }
  }
}
