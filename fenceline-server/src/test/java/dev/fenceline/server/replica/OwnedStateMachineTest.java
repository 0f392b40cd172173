package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.engine.query.LaunchBarrier;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Query;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class OwnedStateMachineTest {
  private static final BlockInput BLOCK =
      new BlockInput(7, 0, 0, ByteString.EMPTY, List.of(), List.of());

  private boolean isOnLoop = true;
  private final OwnedStateMachine engine =
      new OwnedStateMachine(
          createStub(StateMachine.class, () -> createStub(LaunchBarrier.class, () -> 42L)),
          createStub(Scheduler.class, () -> isOnLoop));

  /** Every method of the stub returns {@code result}. */
  private static <T> T createStub(Class<T> type, Supplier<Object> result) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> result.get()));
  }

  static Stream<Method> listEntryPoints() {
    return Arrays.stream(StateMachine.class.getMethods()).filter(method -> !method.isDefault());
  }

  @ParameterizedTest
  @MethodSource("listEntryPoints")
  void refusesCallsWhileAnExecutionOwnsTheStateMachine(Method method) {
    var _ = engine.transferOwnership(BLOCK);
    Object[] defaultArguments =
        Arrays.stream(method.getParameterTypes())
            .map(type -> Array.get(Array.newInstance(type, 1), 0))
            .toArray();
    assertThatThrownBy(() -> method.invoke(engine, defaultArguments))
        .cause()
        .hasMessageContaining("background execution of sequence=7");
  }

  @Test
  void refusesAnEarlierBarrierUntilOwnershipIsReclaimed() throws RefusalException {
    LaunchBarrier barrier = engine.createLaunchBarrier(List.of());
    Barrier read = engine.createBarrier(Principal.OPERATOR, Query.getDefaultInstance());
    var _ = engine.transferOwnership(BLOCK);
    assertThatThrownBy(barrier::findBlocker).isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> barrier.findBlockedLaunches(true))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(read::findBlocker).isInstanceOf(IllegalStateException.class);
    engine.reclaimOwnership();
    assertThat(barrier.findBlocker()).isEqualTo(42);
  }

  @Test
  void releasesAStateMachineBeforeItCreatesTheNext() {
    List<WeakReference<StateMachine>> references = new ArrayList<>();
    Supplier<StateMachine> factory =
        () -> {
          System.gc();
          assertThat(references).allMatch(reference -> reference.refersTo(null));
          StateMachine created = createStub(StateMachine.class, () -> 0L);
          references.add(new WeakReference<>(created));
          return created;
        };
    engine.replaceDelegate(factory);
    engine.replaceDelegate(factory);
    assertThat(references).hasSize(2);
  }

  @Test
  void refusesOtherThreads() {
    isOnLoop = false;
    assertThatThrownBy(engine::getLastReceipt).hasMessageContaining("outside the event loop");
  }
}
