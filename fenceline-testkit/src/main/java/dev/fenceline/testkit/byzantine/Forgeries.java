package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Alterations of genuine messages. */
final class Forgeries {
  private Forgeries() {}

  /** Parses bytes that the wrapped node produced or has already validated. */
  static <T> T parseTrusted(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Parses bytes that another liar may have altered. */
  @SuppressWarnings("unchecked")
  static <T extends Message> T parseOrDefault(T defaultInstance, ByteString bytes) {
    try {
      return (T) defaultInstance.getParserForType().parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      return defaultInstance;
    }
  }

  /** Returns the connections to the other members of the replica's group. */
  static List<Connection> listGroupPeers(Environment environment) {
    Principal self = environment.keyring().getPrincipal();
    return IntStream.range(0, Quorums.GROUP_SIZE)
        .filter(index -> index != self.index())
        .mapToObj(
            index -> environment.network().getConnection(Principal.ofReplica(self.group(), index)))
        .toList();
  }

  static ByteString flipBit(ByteString bytes, RandomGenerator random) {
    byte[] altered = bytes.isEmpty() ? new byte[1] : bytes.toByteArray();
    altered[random.nextInt(altered.length)] ^= (byte) (1 << random.nextInt(8));
    return ByteString.copyFrom(altered);
  }

  static <T> T selectRandom(List<T> items, RandomGenerator random) {
    return items.get(random.nextInt(items.size()));
  }

  /** Returns a quorum's worth of signatures that all come from {@code keyring}. */
  static List<ReplicaSignature> repeatOwnSignature(
      Keyring keyring, Keyring.Domain domain, ByteString message, RandomGenerator random) {
    boolean claimsOtherIndexes = random.nextBoolean();
    ByteString signature = keyring.sign(domain, message);
    List<ReplicaSignature> signatures = new ArrayList<>();
    for (int index = 0; index < Quorums.QUORUM; index++) {
      signatures.add(
          ReplicaSignature.newBuilder()
              .setReplicaIndex(claimsOtherIndexes ? index : keyring.getPrincipal().index())
              .setSignature(signature)
              .build());
    }
    return signatures;
  }

  /** Returns the first 5 of {@code signatures}, which are sorted by replica index. */
  static List<ReplicaSignature> listQuorum(Map<Integer, ByteString> signatures) {
    return signatures.entrySet().stream()
        .limit(Quorums.QUORUM)
        .map(
            entry ->
                ReplicaSignature.newBuilder()
                    .setReplicaIndex(entry.getKey())
                    .setSignature(entry.getValue())
                    .build())
        .toList();
  }

  /** Returns a proof of {@code receipt} that only {@code keyring} has signed. */
  static CommitProof forgeProof(Keyring keyring, Receipt receipt, RandomGenerator random) {
    ByteString bytes = receipt.toByteString();
    return CommitProof.newBuilder()
        .addReceipts(bytes)
        .addAllSignatures(repeatOwnSignature(keyring, Keyring.Domain.COMMIT, bytes, random))
        .build();
  }

  /** Clears or alters one random field, at any depth. */
  @SuppressWarnings("unchecked")
  static <T extends Message> T mutateField(T message, RandomGenerator random) {
    List<FieldDescriptor> present = List.copyOf(message.getAllFields().keySet());
    List<FieldDescriptor> fields =
        present.isEmpty() || random.nextInt(8) == 0
            ? message.getDescriptorForType().getFields()
            : present;
    if (fields.isEmpty()) {
      return message;
    }
    FieldDescriptor field = selectRandom(fields, random);
    Message.Builder builder = message.toBuilder();
    if (random.nextInt(12) == 0) {
      builder.clearField(field);
    } else if (!field.isRepeated()) {
      builder.setField(field, mutateValue(message.getField(field), random));
    } else if (message.getRepeatedFieldCount(field) > 0) {
      List<Object> items = new ArrayList<>((List<?>) message.getField(field));
      int index = random.nextInt(items.size());
      switch (random.nextInt(4)) {
        case 0 -> items.remove(index);
        case 1 -> items.add(items.get(index));
        default -> items.set(index, mutateValue(items.get(index), random));
      }
      builder.setField(field, items);
    }
    return (T) builder.build();
  }

  private static Object mutateValue(Object value, RandomGenerator random) {
    return switch (value) {
      case Message message -> mutateField(message, random);
      case ByteString bytes ->
          random.nextInt(4) == 0 ? bytes.substring(bytes.size() / 2) : flipBit(bytes, random);
      case Long number ->
          selectRandom(
              List.of(
                  number + 1,
                  number - 1,
                  number + 7,
                  number + 1_000_000,
                  0L,
                  -1L,
                  Long.MAX_VALUE,
                  Long.MIN_VALUE),
              random);
      case Integer number ->
          selectRandom(List.of(number + 1, number - 1, 0, -1, Integer.MAX_VALUE), random);
      case Boolean flag -> !flag;
      case EnumValueDescriptor constant -> selectRandom(constant.getType().getValues(), random);
      case String text -> random.nextBoolean() ? "" : text + "/";
      default -> value;
    };
  }
}
