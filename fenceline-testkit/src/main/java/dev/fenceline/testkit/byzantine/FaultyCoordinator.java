package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.client.ClientEndpoint;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CommitRequest;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.ReserveRequest;
import dev.fenceline.protocol.wire.ResolveRequest;
import dev.fenceline.protocol.wire.SignedBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The production client behind the behaviors of a compromised coordinator with its own key. */
public final class FaultyCoordinator {
  /** A misbehavior of a coordinator. Crashes and races need no wrapper. */
  public enum Behavior {
    /** Repeats old launches and batches. */
    REPLAY,
    /** Sends each replica different parts for one branch. */
    SPLIT_PARTS,
    /** Reserves, and often withholds the commit or the finalization. */
    STRAND_RESERVATIONS,
    /** Signs altered copies of its requests, and races its commits with cancellations. */
    TAMPER_REQUESTS,
    /** Puts valid MACs on invalid signatures. */
    INVALID_SIGNATURES,
    /** Sends MACs that are valid for only some replicas. */
    PARTIAL_MACS,
    /** Alters fields of its frames. */
    CORRUPT_FRAMES
  }

  private final Interceptor interceptor;
  private final ClientEndpoint client;

  public FaultyCoordinator(
      Environment environment, ClientOptions options, Set<Behavior> behaviors) {
    interceptor =
        new Interceptor(
            behaviors.contains(Behavior.INVALID_SIGNATURES)
                ? environment.withKeyring(
                    new InvalidSignatureKeyring(environment.keyring(), /* isInvalidSigner= */ true))
                : environment,
            behaviors.stream()
                .sorted()
                .map(behavior -> createBehavior(behavior, environment))
                .toList());
    client = interceptor.createNode(intercepted -> ClientEndpoint.create(intercepted, options));
  }

  public FencelineClient getClient() {
    return client;
  }

  /** Returns the receiver of the node's network events. */
  public Endpoint getEndpoint() {
    return interceptor;
  }

  private static ByzantineBehavior createBehavior(Behavior behavior, Environment environment) {
    return switch (behavior) {
      case REPLAY -> new DeliveryBehaviors.Replay(environment);
      case SPLIT_PARTS -> new SplitParts(environment.random());
      case STRAND_RESERVATIONS -> new StrandReservations();
      case TAMPER_REQUESTS -> new TamperRequests(environment);
      case INVALID_SIGNATURES -> new ByzantineBehavior() {};
      case PARTIAL_MACS -> new PartialMacs(environment.random());
      case CORRUPT_FRAMES -> new DeliveryBehaviors.Corruption(environment);
    };
  }

  private static List<Request> parseRequests(Frame frame) {
    return Forgeries.parseTrusted(RequestBatch.parser(), frame.getSubmit().getBatch().getBody())
        .getRequestsList();
  }

  private record SplitParts(RandomGenerator random) implements ByzantineBehavior {
    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      Frame.Builder altered = frame.toBuilder();
      if (frame.hasLaunch() && random.nextBoolean()) {
        for (Launch.Builder launch : altered.getLaunchBuilder().getLaunchesBuilderList()) {
          launch.setPartRecords(replaceParts(new PartRecords(launch.getPartRecords())));
        }
      } else if (frame.hasSubmit() && random.nextBoolean()) {
        altered.getSubmitBuilder().clearParts();
      }
      return altered.build();
    }

    /** Keeps each branch id, and gives it a rival's part or a corrupt one. */
    private ByteString replaceParts(PartRecords records) {
      ByteString replaced = ByteString.EMPTY;
      for (int index = 0; index < records.getRecordCount(); index++) {
        ByteString rival = ByteString.copyFrom(Forgeries.selectRandom(records.listParts(), random));
        ByteString part = random.nextBoolean() ? rival : Forgeries.flipBit(rival, random);
        int partOffset = PartRecords.computePartOffset(records.getEffectCount(index));
        ByteBuffer record =
            ByteBuffer.allocate(partOffset + part.size()).order(ByteOrder.LITTLE_ENDIAN);
        part.copyTo(record.put(records.getBytes(), records.getOffset(index), partOffset));
        replaced =
            replaced.concat(ByteString.copyFrom(record.putInt(0, record.capacity()).array()));
      }
      return replaced;
    }
  }

  private static final class StrandReservations implements ByzantineBehavior {
    @Override
    public @Nullable Frame rewriteOutbound(Connection connection, Frame frame) {
      // The choice depends on the batch alone, so that a withheld batch stays withheld.
      boolean isWithheld =
          frame.hasSubmit()
              && frame.getSubmit().getBatch().getBody().hashCode() % 3 != 0
              && parseRequests(frame).stream().noneMatch(Request::hasReserve);
      return isWithheld ? null : frame;
    }
  }

  private record TamperRequests(Environment environment) implements ByzantineBehavior {
    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      if (frame.hasSubmit() && environment.random().nextBoolean()) {
        List<Request> requests = parseRequests(frame).stream().map(this::alterRequest).toList();
        SignedBatch batch =
            Batches.signBatch(environment.keyring(), connection.getPeer().group(), requests)
                .batch();
        connection.send(
            Frame.newBuilder().setSubmit(frame.getSubmit().toBuilder().setBatch(batch)).build());
      }
      return frame;
    }

    private static ByteString toggleParallelism(ByteString bytes) {
      Attempt attempt = Forgeries.parseTrusted(Attempt.parser(), bytes);
      return attempt.toBuilder().setIsParallel(!attempt.getIsParallel()).build().toByteString();
    }

    private Request alterRequest(Request request) {
      RandomGenerator random = environment.random();
      ByteString attempt =
          request.hasCommit()
              ? request.getCommit().getAttempt()
              : request.getReserve().getAttempt();
      if (attempt.isEmpty()) {
        return Forgeries.mutateField(request, random);
      }
      ByteString altered =
          Forgeries.mutateField(Forgeries.parseTrusted(Attempt.parser(), attempt), random)
              .toByteString();
      Request.Builder builder = Request.newBuilder();
      return switch (random.nextInt(7)) {
        case 0 -> builder.setResolve(ResolveRequest.newBuilder().setAttempt(attempt)).build();
        case 1 -> builder.setCommit(CommitRequest.newBuilder().setAttempt(attempt)).build();
        case 2 -> builder.setCommit(request.getCommit().toBuilder().setAttempt(altered)).build();
        case 3 -> builder.setReserve(ReserveRequest.newBuilder().setAttempt(altered)).build();
        case 4 -> builder.setReserve(ReserveRequest.newBuilder().setAttempt(attempt)).build();
        case 5 ->
            builder
                .setCommit(request.getCommit().toBuilder().setAttempt(toggleParallelism(attempt)))
                .build();
        default -> Forgeries.mutateField(request, random);
      };
    }
  }
}
