package dev.fenceline.protocol.config;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A membership log that is saved outside the cluster file.
 *
 * @param fileAddresses the address that a cluster file had when a change replaced its entry, keyed
 *     by the generations of the file and of the change. Another address there is a later edit.
 */
record LearnedChanges(List<SignedChange> changes, Map<String, String> fileAddresses) {
  static final LearnedChanges EMPTY = new LearnedChanges(List.of(), Map.of());

  /** Returns these changes and those of {@code config}, which extends {@code file}. */
  LearnedChanges mergeWith(ClusterConfig config, ClusterConfig file) {
    List<SignedChange> merged =
        MembershipChanges.applyChanges(config, changes).log().listChangesAfter(0);
    Map<String, String> addresses = new TreeMap<>(fileAddresses);
    collectAddressKeys(merged, file)
        .forEach((member, key) -> addresses.putIfAbsent(key, formatAddress(file, member)));
    return new LearnedChanges(List.copyOf(merged), addresses);
  }

  /** Extends {@code config}, and keeps each address that was edited in {@code file} afterward. */
  ClusterConfig applyTo(ClusterConfig config, ClusterConfig file) {
    ClusterConfig extended = MembershipChanges.applyChanges(config, changes);
    Map<Principal, ClusterConfig.Member> members = new LinkedHashMap<>(extended.members());
    collectAddressKeys(extended.log().listChangesAfter(0), file)
        .forEach(
            (principal, key) -> {
              String address = formatAddress(file, principal);
              if (!address.equals(fileAddresses.getOrDefault(key, address))) {
                ClusterConfig.Member edited = file.getMember(principal);
                members.computeIfPresent(
                    principal,
                    (unused, member) ->
                        member.withAddress(edited.host(), edited.port(), edited.metricsPort()));
              }
            });
    return extended.withMembers(Collections.unmodifiableMap(members));
  }

  /** Returns a key for each member of {@code file} whose entry a later change replaces. */
  private static Map<Principal, String> collectAddressKeys(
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

  private static String formatAddress(ClusterConfig file, Principal principal) {
    ClusterConfig.Member member = file.getMember(principal);
    return member.host() + " " + member.port() + " " + member.metricsPort();
  }
}
