package dev.fenceline.protocol.config;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A membership log that is saved outside the cluster file.
 *
 * @param fileEntries the address and grants that a cluster file had when a change replaced their
 *     entry, keyed by the generations of the file and of the change. A difference is a later edit.
 */
record LearnedChanges(List<SignedChange> changes, Map<String, String> fileEntries) {
  private static final String GRANTS_SUFFIX = "/grants";

  static final LearnedChanges EMPTY = new LearnedChanges(List.of(), Map.of());

  /** Returns these changes and those of {@code config}, which extends {@code file}. */
  LearnedChanges mergeWith(ClusterConfig config, ClusterConfig file) {
    List<SignedChange> merged =
        MembershipChanges.applyChanges(config, changes).log().listChangesAfter(0);
    Map<String, String> entries = new TreeMap<>(fileEntries);
    collectEntryKeys(merged, file)
        .forEach(
            (principal, key) -> {
              ClusterConfig.Member member = file.getMember(principal);
              entries.putIfAbsent(key, formatAddress(member));
              // No terminal has a slash in its name.
              entries.putIfAbsent(key + GRANTS_SUFFIX, String.join("/", member.grantedTerminals()));
            });
    return new LearnedChanges(List.copyOf(merged), entries);
  }

  /** Extends {@code config}, and keeps the edits that were made in {@code file} afterward. */
  ClusterConfig applyTo(ClusterConfig config, ClusterConfig file) {
    ClusterConfig extended = MembershipChanges.applyChanges(config, changes);
    Map<Principal, ClusterConfig.Member> members = new LinkedHashMap<>(extended.members());
    collectEntryKeys(extended.log().listChangesAfter(0), file)
        .forEach(
            (principal, key) ->
                members.computeIfPresent(
                    principal,
                    (unused, member) -> applyEdits(member, file.getMember(principal), key)));
    return extended.withMembers(Collections.unmodifiableMap(members));
  }

  /** An edit can change the address, and withdraw grants. */
  private ClusterConfig.Member applyEdits(
      ClusterConfig.Member signed, ClusterConfig.Member edited, String key) {
    Set<String> withdrawn =
        new HashSet<>(
            Arrays.asList(fileEntries.getOrDefault(key + GRANTS_SUFFIX, "").split("/", -1)));
    withdrawn.removeAll(edited.grantedTerminals());
    Set<String> grants = new LinkedHashSet<>(signed.grantedTerminals());
    grants.removeAll(withdrawn);
    String address = formatAddress(edited);
    ClusterConfig.Member located =
        address.equals(fileEntries.getOrDefault(key, address)) ? signed : edited;
    return signed
        .withAccess(Collections.unmodifiableSet(grants), signed.consumedGroups())
        .withAddress(located.host(), located.port(), located.metricsPort());
  }

  /** Returns a key for each member of {@code file} whose entry a later change replaces. */
  private static Map<Principal, String> collectEntryKeys(
      List<SignedChange> changes, ClusterConfig file) {
    Map<Principal, String> keys = new HashMap<>();
    for (SignedChange signed : changes) {
      MembershipChange change = MembershipLog.parseChange(signed);
      if (change.getGeneration() > file.getGeneration() && change.hasMember()) {
        keys.put(
            Principal.decode(change.getMember().getPrincipal()),
            file.getGeneration() + "/" + change.getGeneration());
      }
    }
    keys.keySet().retainAll(file.members().keySet());
    return keys;
  }

  private static String formatAddress(ClusterConfig.Member member) {
    return member.host() + " " + member.port() + " " + member.metricsPort();
  }
}
