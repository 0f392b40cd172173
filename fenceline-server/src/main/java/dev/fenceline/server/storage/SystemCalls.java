package dev.fenceline.server.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Linux calls that the JDK lacks. The process works without them, so results are ignored. */
public final class SystemCalls {
  private static final int PRIO_PROCESS = 0;
  private static final int MADV_DONTDUMP = 16;
  private static final int MADV_POPULATE_WRITE = 23;

  /** Each signature costs tens of milliseconds to link. Integer arguments all fill a register. */
  private static final MethodHandle FUNCTION =
      Linker.nativeLinker()
          .downcallHandle(FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG));

  private SystemCalls() {}

  /** Adds to the nice value of the calling thread, and of the threads that it creates later. */
  public static void lowerPriority(int niceIncrement) {
    callFunction("nice", niceIncrement, 0, 0);
  }

  public static void setNiceValue(int nativeThreadId, int niceValue) {
    callFunction("setpriority", PRIO_PROCESS, nativeThreadId, niceValue);
  }

  /** Makes pages resident without changing their content. */
  public static void populatePages(long address, long byteCount) {
    callFunction("madvise", address, byteCount, MADV_POPULATE_WRITE);
  }

  /** Keeps pages out of core dumps and, within {@code RLIMIT_MEMLOCK}, out of swap. */
  public static void protectSecretPages(long address, long byteCount) {
    callFunction("madvise", address, byteCount, MADV_DONTDUMP);
    callFunction("mlock", address, byteCount, 0);
  }

  private static void callFunction(String name, long first, long second, long third) {
    try {
      FUNCTION.invokeExact(
          Linker.nativeLinker().defaultLookup().findOrThrow(name), first, second, third);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call " + name, failure);
    }
  }
}
