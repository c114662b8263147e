package com.kavra.search.scheduler;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of {@code -XX:+ExitOnOutOfMemoryError} in a node. It ends the process before an
 * {@link OutOfMemoryError} is thrown, since a state machine that caught one could diverge. The
 * exception is a large array of a search or a {@link GuardedStep}, which fails only its request if
 * the thread holds no lock.
 *
 * <p>It is the callback of the JVMTI event {@code ResourceExhausted}, which the JVM sends on the
 * allocating thread. See journal/allocation-guard.md.
 */
public final class OutOfMemoryHandler {
  /** That of {@code ExitOnOutOfMemoryError}. */
  private static final int EXIT_STATUS = 3;

  /** If this much can be allocated, other threads can continue. */
  private static final int PROBE_BYTES = 4 << 20;

  /** The JDK specializes a method handle at its 128th call, which allocates. */
  private static final int WARM_UP_CALL_COUNT = 200;

  // From jni.h and jvmti.h. The indices are those of the function and callback tables.
  private static final int JVMTI_VERSION_1_2 = 0x30010200;
  private static final int GET_ENV_INDEX = 6;
  private static final int SET_EVENT_NOTIFICATION_MODE_INDEX = 1;
  private static final int SET_EVENT_CALLBACKS_INDEX = 121;
  private static final int FIRST_EVENT = 50;
  private static final int RESOURCE_EXHAUSTED_EVENT = 80;
  private static final int THREADS_FLAG = 4;

  /** Its pointers are numbers, so that a call allocates nothing. */
  private static final FunctionDescriptor CALLBACK =
      FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG);

  private static final MethodHandle INT_FUNCTION_CALLER =
      Linker.nativeLinker().downcallHandle(FunctionDescriptor.ofVoid(JAVA_INT));
  private static final MemorySegment EXIT_FUNCTION =
      Linker.nativeLinker().defaultLookup().findOrThrow("_exit");
  private static final FileOutputStream ERROR_OUTPUT = new FileOutputStream(FileDescriptor.err);
  private static final byte[] EXIT_MESSAGE =
      "Terminating due to java.lang.OutOfMemoryError\n".getBytes(US_ASCII);

  // Guarded by the class.
  private static boolean isHandling;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the allocation.
  private static volatile byte @Nullable [] probe;

  /** A monitor that only limits concurrency, so that an allocation may fail while it is held. */
  public static final class StatelessLock {}

  private OutOfMemoryHandler() {}

  /** Call it once, before the node starts. */
  public static void install() {
    try {
      Linker linker = Linker.nativeLinker();
      MethodHandle handler =
          MethodHandles.lookup()
              .findStatic(OutOfMemoryHandler.class, "handleExhaustion", CALLBACK.toMethodType());
      MemorySegment callback = linker.upcallStub(handler, CALLBACK, Arena.global());
      // Links the callback and the calls of its exit, while the heap has room.
      MethodHandle caller = linker.downcallHandle(callback, CALLBACK);
      for (int i = 0; i < WARM_UP_CALL_COUNT; i++) {
        caller.invokeExact(0L, 0L, THREADS_FLAG, 0L, 0L);
      }
      callFunction(linker.defaultLookup().findOrThrow("srand"), 1);
      ERROR_OUTPUT.write(EXIT_MESSAGE, 0, 0);
      registerCallback(callback);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot register the JVMTI callback for a full heap", e);
    }
  }

  private static void registerCallback(MemorySegment callback) throws Throwable {
    Linker linker = Linker.nativeLinker();
    Path library =
        Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm"));
    MemorySegment result = Arena.global().allocate(ADDRESS);
    checkStatus(
        linker
            .downcallHandle(
                SymbolLookup.libraryLookup(library, Arena.global())
                    .findOrThrow("JNI_GetCreatedJavaVMs"),
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, ADDRESS))
            .invoke(result, 1, MemorySegment.NULL));
    checkStatus(
        linkFunction(result.get(ADDRESS, 0), GET_ENV_INDEX, ADDRESS, JAVA_INT)
            .invoke(result, JVMTI_VERSION_1_2));
    MemorySegment environment = result.get(ADDRESS, 0);
    int callbackIndex = RESOURCE_EXHAUSTED_EVENT - FIRST_EVENT;
    MemorySegment callbacks = Arena.global().allocate(ADDRESS, callbackIndex + 1);
    callbacks.setAtIndex(ADDRESS, callbackIndex, callback);
    checkStatus(
        linkFunction(environment, SET_EVENT_CALLBACKS_INDEX, ADDRESS, JAVA_INT)
            .invoke(callbacks, (int) callbacks.byteSize()));
    checkStatus(
        linkFunction(environment, SET_EVENT_NOTIFICATION_MODE_INDEX, JAVA_INT, JAVA_INT, ADDRESS)
            .invoke(/* JVMTI_ENABLE */ 1, RESOURCE_EXHAUSTED_EVENT, MemorySegment.NULL));
  }

  /** Returns a function of {@code receiver}, which points to its function table, bound to it. */
  private static MethodHandle linkFunction(
      MemorySegment receiver, int index, MemoryLayout... parameters) {
    MemorySegment table = receiver.reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0);
    return Linker.nativeLinker()
        .downcallHandle(
            table.reinterpret((index + 1) * ADDRESS.byteSize()).getAtIndex(ADDRESS, index),
            FunctionDescriptor.of(JAVA_INT, ADDRESS).appendArgumentLayouts(parameters))
        .bindTo(receiver);
  }

  private static void checkStatus(Object status) {
    if (!status.equals(0)) {
      throw new IllegalStateException("a JNI or JVMTI function returned " + status);
    }
  }

  /** An allocation that fails in this method calls it again, which exits. */
  @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // The JVM calls it.
  private static synchronized void handleExhaustion(
      long jvmti, long jni, int flags, long reserved, long description) {
    // The JVM's option also ignores a thread that cannot start.
    if ((flags & THREADS_FLAG) != 0) {
      return;
    }
    if (!isHandling) {
      isHandling = true;
      if (CurrentTask.mayFailAllocation() && !holdsLock()) {
        probe = new byte[PROBE_BYTES];
        probe = null;
        isHandling = false;
        return;
      }
    }
    try {
      ERROR_OUTPUT.write(EXIT_MESSAGE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      // Runtime.halt allocates.
      callFunction(EXIT_FUNCTION, EXIT_STATUS);
    }
  }

  /**
   * What a lock guards is shared, and an error could leave it half changed. Explicit locks count
   * only on a search worker: no guarded step takes one, and the threads of pools and event loops
   * always hold one of their own.
   */
  private static boolean holdsLock() {
    ThreadInfo thread =
        ManagementFactory.getThreadMXBean()
            .getThreadInfo(
                new long[] {Thread.currentThread().threadId()},
                /* lockedMonitors= */ true,
                /* lockedSynchronizers= */ Thread.currentThread() instanceof WorkerThread)[0];
    // A virtual thread has no information.
    return thread == null
        || thread.getLockedSynchronizers().length > 0
        || Arrays.stream(thread.getLockedMonitors())
            .filter(lock -> !lock.getClassName().equals(StatelessLock.class.getName()))
            .map(lock -> String.valueOf(lock.getLockedStackFrame()))
            .anyMatch(
                frame ->
                    frame.contains("com.kavra.")
                        && !frame.contains(OutOfMemoryHandler.class.getName() + "."));
  }

  private static void callFunction(MemorySegment function, int argument) {
    try {
      INT_FUNCTION_CALLER.invokeExact(function, argument);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call a function of the C library", e);
    }
  }
}
