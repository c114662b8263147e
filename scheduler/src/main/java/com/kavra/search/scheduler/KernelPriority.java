package com.kavra.search.scheduler;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the weight that the Linux scheduler gives to the calling thread. {@link
 * Thread#setPriority} has no effect on Linux unless the JVM runs as root with a special flag.
 */
final class KernelPriority {
  private static final Logger LOGGER = LoggerFactory.getLogger(KernelPriority.class);

  private KernelPriority() {}

  /** Returns whether the nice value belongs to a thread. On other systems it is process-wide. */
  static boolean isSupported() {
    return System.getProperty("os.name", "").equals("Linux");
  }

  /**
   * Sets the calling thread's nice value. A failure is logged, and leaves the priority as it is.
   */
  static void setNiceValue(int niceValue) {
    if (!isSupported()) {
      return;
    }
    try {
      int status = (int) Libc.SET_PRIORITY.invokeExact(Libc.PRIO_PROCESS, 0, niceValue);
      if (status != 0) {
        LOGGER.debug("setpriority({}) was refused; the process may be niced further", niceValue);
      }
    } catch (Throwable e) {
      LOGGER.warn("Cannot set nice value {}; the thread keeps its priority", niceValue, e);
    }
  }

  /** Links the native function on first use, which keeps the cost out of the node's start-up. */
  private static final class Libc {
    static final int PRIO_PROCESS = 0;
    static final MethodHandle SET_PRIORITY =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  }
}
