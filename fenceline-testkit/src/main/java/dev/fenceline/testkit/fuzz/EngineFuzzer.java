package dev.fenceline.testkit.fuzz;

import dev.fenceline.engine.Engine;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.server.storage.MemoryRows;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Executes a finished run's blocks again up to a random one, and continues from there with an
 * {@link AlternativeHistory}. So generated requests meet the states that only a run reaches, such
 * as those in the middle of a restore or a zone move. See docs/simulation.md.
 *
 * @param config has every membership change of the run
 * @param keyrings sign for any replica
 */
public record EngineFuzzer(
    ClusterConfig config,
    Function<Principal, Keyring> keyrings,
    BlockRecorder blockRecorder,
    Violations violations,
    RandomGenerator random,
    Consumer<String> countEvent) {

  /** Throws an engine's exception, or the first violation. */
  public void fuzzGroup(int group, List<BlockResults> chain) {
    List<BlockInput> blocks = blockRecorder.listInputs(config, chain);
    if (blocks.isEmpty()) {
      return;
    }
    var verifier = new CertificateVerifier(config, keyrings.apply(Principal.ofReplica(group, 0)));
    Function<StateReader, StateMachine> createEngine =
        reader -> new Engine(config, group, verifier, reader, random.nextLong());
    int forkIndex = drawBlockIndex(blocks);
    int unstoredIndex = 0;
    MemoryRows rows = new MemoryRows();
    StateMachine engine = createEngine.apply(rows);
    RequestSamples samples = new RequestSamples();
    for (int index = 0; index <= forkIndex; index++) {
      blocks.get(index).batches().forEach(samples::addBatch);
      blocks.get(index).parts().forEach(samples::addPart);
      if (index < forkIndex) {
        BlockOutput output = ComparedEngines.executeAndStore(engine, rows, blocks.get(index));
        ComparedEngines.checkResults(violations, "that replays the log", chain.get(index), output);
        samples.addResults(output.results());
        unstoredIndex = output.checkpoint() == null ? unstoredIndex : index + 1;
      }
    }
    var outcomes = new OutcomeCheck(RetentionPolicy.fromConfig(config), group, chain, violations);
    var engines = new ComparedEngines(createEngine, rows, violations, outcomes, random);
    blocks.subList(unstoredIndex, forkIndex).forEach(engines::executeBlock);
    var foreign = new ForeignRequests(config, group, keyrings);
    new AlternativeHistory(verifier, group, engines, samples, foreign, random, countEvent)
        .executeBlocks(blocks.get(forkIndex));
  }

  /** Draws a kind of request first, so that the few blocks of a procedure are not rare. */
  private int drawBlockIndex(List<BlockInput> blocks) {
    Map<String, List<Integer>> indexesByKind =
        new TreeMap<>(Map.of("", List.of(blocks.size() - 1)));
    for (int index = 0; index < blocks.size(); index++) {
      for (ParsedBatch batch : blocks.get(index).batches()) {
        for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
          indexesByKind
              .computeIfAbsent(
                  RequestSamples.describeKind(parsed.request()), _ -> new ArrayList<>())
              .add(index);
        }
      }
    }
    List<Integer> indexes =
        List.copyOf(indexesByKind.values()).get(random.nextInt(indexesByKind.size()));
    return indexes.get(random.nextInt(indexes.size()));
  }
}
