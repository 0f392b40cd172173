package dev.fenceline.client.internal.decision;

import static dev.fenceline.client.internal.decision.ScriptedCluster.COORDINATOR;
import static dev.fenceline.client.internal.decision.ScriptedCluster.ID;
import static dev.fenceline.client.internal.decision.ScriptedCluster.createBranch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.effect.PartCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BranchEncoderTest {
  private static final int GROUP_COUNT = 40;

  private final BranchEncoder encoder =
      new BranchEncoder(new Membership(createConfig()), createConfig()::getShardMap, COORDINATOR);

  @Test
  void splitsInterleavedEffectsIntoPartsInGroupOrder() {
    Branch branch = createBranch("berth", 7, 2, 7, 5, 2);
    EncodedBranch encoded = encoder.encodeBranch(ID.toKey(), 0, branch);
    assertThat(encoded.parts).extracting(part -> part.group).containsExactly(2, 5, 7);
    assertThat(encoded.parts.get(2).getBytes().toByteArray())
        .isEqualTo(PartCodec.encodePart(createBranch("berth", 7, 7).effects()));
    assertThat(List.copyOf(encoded.getEffects())).isEqualTo(branch.effects());
    assertThat(
            encoded
                .locateFailure(2, ScriptedCluster.createFailure(2, 1))
                .orElseThrow()
                .effectIndex())
        .isEqualTo(4);
    assertThat(encoded.locateFailure(2, ScriptedCluster.createFailure(2, 2))).isEmpty();
  }

  @Test
  void countsTheHomeTowardTheGroupLimitAndRecoversFromARefusal() {
    Branch widest = createBranch("berth", IntStream.range(0, 32).toArray());
    var expectedId = encoder.encodeBranch(ID.toKey(), 0, widest).id;
    assertThatThrownBy(() -> encoder.encodeBranch(ID.toKey(), 35, widest))
        .hasMessageContaining("span 33 groups");
    Branch tooWide = createBranch("crane", IntStream.range(0, GROUP_COUNT).toArray());
    assertThatThrownBy(() -> encoder.encodeBranch(ID.toKey(), 0, tooWide))
        .hasMessageContaining("span 40 groups");
    assertThat(encoder.encodeBranch(ID.toKey(), 0, widest).id).isEqualTo(expectedId);
  }

  @Test
  void aDecisionReturnsItsBranches() {
    List<Branch> branches = List.of(createBranch("first", 2, 0, 1, 0), createBranch("second", 1));
    Decision decision = new ScriptedCluster(ClientOptions.DEFAULTS).client.launch(ID, branches);
    assertThat(decision.getBranchIds().stream().map(decision::getBranch)).isEqualTo(branches);
  }

  private static ClusterConfig createConfig() {
    List<Integer> groups = IntStream.range(0, GROUP_COUNT).boxed().toList();
    Map<String, Integer> zones =
        groups.stream().collect(Collectors.toMap(group -> "g" + group, group -> group));
    ClusterConfig.Member member = ScriptedCluster.CONFIG.getMember(COORDINATOR);
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(Map.of(COORDINATOR, member));
    IntStream.range(0, 7 * GROUP_COUNT)
        .forEach(index -> members.put(Principal.ofReplica(index / 7, index % 7), member));
    return new ClusterConfig(
        ScriptedCluster.CONFIG.clusterId(),
        "",
        GROUP_COUNT,
        members,
        Map.of("T01", new ClusterConfig.Terminal(groups, zones)),
        Map.of());
  }
}
