package dev.fenceline.testkit.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The requests, parts and applied results of one group's blocks so far. */
final class RequestSamples {
  /** A request and its sender. */
  record Sample(Principal sender, Request request) {}

  final List<Sample> requests = new ArrayList<>();
  final Map<String, List<Sample>> requestsByKind = new TreeMap<>();
  final List<ParsedAttempt> attempts = new ArrayList<>();
  final List<Applied> appliedResults = new ArrayList<>();
  final Map<ByteString, byte[]> partsByDigest = new HashMap<>();

  /** Returns the name of a request's kind, with its step or its kind of query if it has one. */
  static String describeKind(Request request) {
    FieldDescriptor kind =
        request.getOneofFieldDescriptor(Request.getDescriptor().getOneofs().getFirst());
    if (kind == null) {
      return "none";
    }
    Message body =
        request.hasRead() ? request.getRead().getQuery() : (Message) request.getField(kind);
    return body.getDescriptorForType().getRealOneofs().stream()
        .filter(body::hasOneof)
        .map(oneof -> "." + body.getOneofFieldDescriptor(oneof).getName())
        .collect(Collectors.joining("", kind.getName(), ""));
  }

  void addBatch(ParsedBatch batch) {
    for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
      Sample sample = new Sample(batch.sender(), parsed.request());
      requests.add(sample);
      requestsByKind
          .computeIfAbsent(describeKind(parsed.request()), _ -> new ArrayList<>())
          .add(sample);
      if (parsed.attempt() != null && !parsed.request().hasResolve()) {
        attempts.add(parsed.attempt());
      }
    }
  }

  /** Returns the part's digest. */
  ByteString addPart(byte[] part) {
    ByteString digest = Digests.computeDigest(Digests.Domain.PART, part);
    partsByDigest.put(digest, part);
    return digest;
  }

  void addResults(BlockResults block) {
    for (ByteString result : block.getResultsList()) {
      if (StreamBlock.getKind(result) == Result.KindCase.APPLIED) {
        appliedResults.add(StreamBlock.parseResult(result).getApplied());
      }
    }
  }

  /** Prefers the last items, which are the most likely to still have an effect. */
  static <T> T drawRecent(List<T> items, RandomGenerator random) {
    int count = random.nextBoolean() ? items.size() : Math.min(items.size(), 8);
    return items.get(items.size() - 1 - random.nextInt(count));
  }
}
