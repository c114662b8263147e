package com.kavra.search.scheduler;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Linux functions, linked on first use, which keeps the cost out of the node's start-up. */
final class Libc {
  static final int PRIO_PROCESS = 0;
  static final int SCHED_BATCH = 3;
  static final int O_RDONLY = 0;
  static final int POSIX_FADV_DONTNEED = 4;

  static final MethodHandle GET_THREAD_ID = link("gettid");
  static final MethodHandle SET_PRIORITY = link("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
  static final MethodHandle SET_SCHEDULER = link("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
  static final MethodHandle GET_AFFINITY = link("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  static final MethodHandle SET_AFFINITY = link("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  static final MethodHandle OPEN = link("open", ADDRESS, JAVA_INT);
  static final MethodHandle CLOSE = link("close", JAVA_INT);
  static final MethodHandle ADVISE_FILE =
      link("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  static final MethodHandle ADVISE_MEMORY = link("madvise", ADDRESS, JAVA_LONG, JAVA_INT);
  static final MethodHandle GET_PAGE_SIZE = link("getpagesize");

  private Libc() {}

  private static MethodHandle link(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
