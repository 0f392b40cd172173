package dev.fenceline.server.storage;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Linux thread priorities. The JVM ignores {@link Thread#setPriority} there by default. */
public final class ThreadPriority {
  private static final MethodHandle NICE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("nice"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));

  private ThreadPriority() {}

  /** Adds to the nice value of the calling thread, and of the threads that it creates later. */
  public static void lowerPriority(int niceIncrement) {
    try {
      NICE.invokeExact(niceIncrement);
    } catch (Throwable failure) {
      throw new IllegalStateException("nice(" + niceIncrement + ") failed", failure);
    }
  }
}
