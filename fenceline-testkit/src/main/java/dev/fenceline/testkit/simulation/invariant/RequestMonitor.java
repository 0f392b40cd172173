package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Records the attempts, aborts and parts that coordinators put on the network. */
final class RequestMonitor implements SimulatedNetwork.FrameFilter {
  private record Caller(DecisionKey decision, int coordinator) {}

  private ClusterConfig config;
  private final Map<ByteString, ParsedAttempt> attempts = new HashMap<>();
  private final Map<Caller, List<ByteString>> attemptIds = new HashMap<>();
  private final Map<ByteString, ByteString> parts = new HashMap<>();
  private final Set<DecisionKey> abortedDecisions = new HashSet<>();

  private Frame lastFrame = Frame.getDefaultInstance();

  RequestMonitor(ClusterConfig config) {
    // The cluster may switch during the run, and the latest version has every field.
    this.config = config.withInitialProtocolVersion(ProtocolVersion.LATEST);
  }

  void setConfig(ClusterConfig changed) {
    if (changed.getProtocolVersion() == ProtocolVersion.LATEST) {
      config = changed;
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean acceptFrame(Principal sender, Principal receiver, Frame frame) {
    if (sender.role() == Principal.Role.COORDINATOR && frame != lastFrame) {
      lastFrame = frame;
      for (Launch launch : unwrapRequest(frame).getLaunch().getLaunchesList()) {
        recordLaunch(launch);
      }
      if (frame.hasSubmit()) {
        frame.getSubmit().getPartsList().forEach(this::recordPart);
        recordBatch(receiver.group(), frame.getSubmit().getBatch());
      }
    }
    return true;
  }

  private void recordLaunch(Launch launch) {
    try {
      new PartRecords(launch.getPartRecords())
          .listParts()
          .forEach(part -> recordPart(ByteString.copyFrom(part)));
    } catch (IllegalArgumentException _) {
      // Replicas refuse a malformed launch, so no block can name its parts.
    }
  }

  private static Frame unwrapRequest(Frame frame) {
    try {
      return frame.hasRelayRequest() ? Frame.parseFrom(frame.getRelayRequest().getFrame()) : frame;
    } catch (InvalidProtocolBufferException exception) {
      return frame;
    }
  }

  private void recordPart(ByteString part) {
    parts.putIfAbsent(Digests.computeDigest(Digests.Domain.PART, part), part);
  }

  private void recordBatch(int group, SignedBatch signed) {
    ParsedBatch batch;
    try {
      batch = ParsedBatch.parseBatch(config, group, signed);
    } catch (IllegalArgumentException exception) {
      // A malformed batch from a faulty coordinator authorizes nothing.
      return;
    }
    for (ParsedBatch.ParsedRequest request : batch.requests()) {
      ParsedAttempt attempt = request.attempt();
      if (attempt != null) {
        if (attempts.putIfAbsent(attempt.id(), attempt) == null) {
          getAttemptIds(attempt.attempt().getDecision(), attempt.attempt().getCoordinator())
              .add(attempt.id());
        }
      } else if (request.request().hasAbort()) {
        abortedDecisions.add(request.request().getAbort().getDecision());
      }
    }
  }

  @Nullable ParsedAttempt findAttempt(ByteString attemptId) {
    return attempts.get(attemptId);
  }

  /** Returns a live list of a coordinator's attempts for a decision, in the order of sending. */
  List<ByteString> getAttemptIds(DecisionKey decision, int coordinator) {
    return attemptIds.computeIfAbsent(new Caller(decision, coordinator), _ -> new ArrayList<>());
  }

  boolean isAbortRequested(DecisionKey decision) {
    return abortedDecisions.contains(decision);
  }

  /** Returns a branch's effects, or null if no coordinator sent one of its parts. */
  @Nullable List<Effect> findEffects(Candidate branch) {
    List<Effect> effects = new ArrayList<>();
    for (PartReference reference : branch.getPartsList()) {
      ByteString part = parts.get(reference.getDigest());
      if (part == null) {
        return null;
      }
      effects.addAll(PartCodec.decodePart(part.toByteArray()));
    }
    return effects;
  }
}
