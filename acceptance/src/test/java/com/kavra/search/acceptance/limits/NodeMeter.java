package com.kavra.search.acceptance.limits;

import static java.util.stream.Collectors.joining;

import com.kavra.search.scheduler.WorkerThread;
import com.kavra.search.scheduler.memory.AccountTotals;
import com.kavra.search.server.http.Route;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Checks the work and the live heap of the node in this process, which needs the serial collector.
 * {@link MeteringAgent} inserts the calls of the public methods. Thread-safe.
 */
public final class NodeMeter {
  /** A few passes over a body of 4 MB. */
  private static final long MAX_STEP_UNITS = 30_000_000;

  /** The work of the search workers after a timeout or disconnect. */
  static final long MAX_LATE_UNITS = 300_000_000;

  /**
   * From here on the workers sleep, for about 40 s in all. So the threads that deliver the
   * cancellation run before the limit, however busy the machine is.
   */
  private static final long MAX_PROMPT_LATE_UNITS = 50_000_000;

  private static final long LATE_SLEEP_NANOS = 10_000_000;

  /** The live heap may grow by this multiple of the growth of the accounts. */
  private static final int MAX_RETENTION_FACTOR = 3;

  /** For the caches of fixed size, and the buffers of threads. */
  private static final long MAX_UNCOUNTED_BYTES = 16 << 20;

  private static final long MIN_COLLECTED_BYTES = 4 << 20;
  private static final int UNITS_PER_CHECK = 1 << 16;

  /** These threads serve all requests, and have no polls. */
  private static final Pattern SHARED_THREAD =
      Pattern.compile("kavra-(control|write-coordinator)|http-\\d.*");

  // Counters by thread id, each thread's in a cache line of its own.
  private static final int THREAD_MASK = (1 << 14) - 1;
  private static final int STRIDE = 8;
  private static final long[] COUNTERS = new long[(THREAD_MASK + 1) * STRIDE];

  private static final Set<Route> ROUTES = ConcurrentHashMap.newKeySet();
  private static final Queue<String> VIOLATIONS = new ConcurrentLinkedQueue<>();
  private static final AtomicLong SEARCH_UNITS = new AtomicLong();
  private static final AtomicLong UNITS_AT_CANCELLATION = new AtomicLong(-1);
  private static final AtomicLong LONGEST_STEP_UNITS = new AtomicLong();
  private static final AtomicLong PEAK_ACCOUNT_BYTES = new AtomicLong();
  private static final MemoryPoolMXBean OLD_GENERATION =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals("Tenured Gen"))
          .findFirst()
          .orElseThrow();

  private static volatile boolean isMeasuring;

  // Guarded by the class.
  private static long startAccountBytes;
  private static long uncountedBytes;
  private static long lastLiveBytes;
  private static boolean hasRetentionViolation;

  /**
   * The measurements since {@link #startMeasurement}.
   *
   * @param searchUnits the work of the search workers
   * @param lateUnits their work after the first timeout or disconnect, or -1 if there was none
   * @param reservedBytes the largest growth of the accounts
   * @param requestBytes what requests hold now
   */
  record Reading(
      long searchUnits,
      long lateUnits,
      long longestStepUnits,
      long reservedBytes,
      long requestBytes,
      boolean areWorkersIdle,
      List<String> violations) {}

  /** The methods and path templates of a route. */
  record Endpoint(List<String> methods, List<String> paths, boolean acceptsBody) {}

  private NodeMeter() {}

  public static void countWork() {
    int offset = getCounterOffset();
    if (++COUNTERS[offset] % UNITS_PER_CHECK == 0) {
      checkStep(offset);
    }
  }

  public static void startStep() {
    int offset = getCounterOffset();
    COUNTERS[offset + 1] = COUNTERS[offset];
  }

  /** A poll on an event loop does not end the step, but moves it to a worker. */
  public static void recordPoll() {
    if (!Thread.currentThread().getName().startsWith("kavra-")) {
      startStep();
    }
  }

  public static void sampleAccounts() {
    if (isMeasuring) {
      PEAK_ACCOUNT_BYTES.accumulateAndGet(AccountTotals.getUsedBytes(), Math::max);
    }
  }

  public static void recordCancellation() {
    UNITS_AT_CANCELLATION.compareAndSet(-1, SEARCH_UNITS.get());
  }

  public static void recordTimeout(Object reason) {
    recordCancellation();
  }

  public static void recordRoute(Object route) {
    ROUTES.add((Route) route);
  }

  static List<Endpoint> listEndpoints() {
    return ROUTES.stream()
        .map(route -> new Endpoint(route.methods(), route.paths(), route.acceptsBody()))
        .toList();
  }

  static void addViolation(String description) {
    VIOLATIONS.add(description);
  }

  /** Call it while no request runs. */
  static synchronized void startMeasurement() {
    startAccountBytes = AccountTotals.getUsedBytes();
    if (readOldBytes() - startAccountBytes > uncountedBytes + MAX_UNCOUNTED_BYTES / 4
        || startAccountBytes + uncountedBytes > lastLiveBytes + MAX_UNCOUNTED_BYTES / 4) {
      uncountedBytes = measureLiveBytes() - startAccountBytes;
    }
    PEAK_ACCOUNT_BYTES.set(startAccountBytes);
    SEARCH_UNITS.set(0);
    UNITS_AT_CANCELLATION.set(-1);
    LONGEST_STEP_UNITS.set(0);
    VIOLATIONS.removeIf(violation -> isMeasuring);
    hasRetentionViolation = false;
    isMeasuring = true;
  }

  static synchronized Reading readMeasurement() {
    long cancellationUnits = UNITS_AT_CANCELLATION.get();
    return new Reading(
        SEARCH_UNITS.get(),
        cancellationUnits < 0 ? -1 : SEARCH_UNITS.get() - cancellationUnits,
        LONGEST_STEP_UNITS.get(),
        PEAK_ACCOUNT_BYTES.get() - startAccountBytes,
        AccountTotals.getRequestBytes(),
        listWorkers().stream().allMatch(worker -> worker.findSearchKey() == null),
        new ArrayList<>(VIOLATIONS));
  }

  /** Collects the garbage, and returns the rest of the heap. */
  static synchronized long measureLiveBytes() {
    System.gc();
    lastLiveBytes = OLD_GENERATION.getCollectionUsage().getUsed();
    return lastLiveBytes;
  }

  static String describeHeap() {
    try {
      Object histogram =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "gcClassHistogram",
                  new Object[] {new String[0]},
                  new String[] {String[].class.getName()});
      return histogram.toString().lines().limit(20).collect(joining("\n"));
    } catch (JMException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Never returns. */
  static void monitorHeap() {
    while (true) {
      checkRetention();
      LockSupport.parkNanos(2_000_000);
    }
  }

  /** The old generation bounds the live heap from above, so few checks need a collection. */
  private static synchronized void checkRetention() {
    long oldBytes = readOldBytes();
    if (!isMeasuring
        || hasRetentionViolation
        || oldBytes <= computeAllowedBytes()
        || oldBytes < lastLiveBytes + MIN_COLLECTED_BYTES) {
      return;
    }
    long liveBytes = measureLiveBytes();
    if (liveBytes > computeAllowedBytes()) {
      hasRetentionViolation = true;
      addViolation(
          "the heap grew by %d MB, and the accounts by %d MB:%s%n%s"
              .formatted(
                  (liveBytes - uncountedBytes - startAccountBytes) >> 20,
                  (PEAK_ACCOUNT_BYTES.get() - startAccountBytes) >> 20,
                  Thread.getAllStackTraces().keySet().stream()
                      .filter(thread -> thread.getState() == Thread.State.RUNNABLE)
                      .filter(thread -> thread != Thread.currentThread())
                      .map(NodeMeter::describeStack)
                      .collect(joining()),
                  describeHeap()));
    }
  }

  private static long computeAllowedBytes() {
    sampleAccounts();
    return uncountedBytes
        + startAccountBytes
        + MAX_RETENTION_FACTOR * (PEAK_ACCOUNT_BYTES.get() - startAccountBytes)
        + MAX_UNCOUNTED_BYTES;
  }

  private static void checkStep(int offset) {
    Thread thread = Thread.currentThread();
    if (thread instanceof WorkerThread worker && worker.findSearchKey() != null) {
      long cancellationUnits = UNITS_AT_CANCELLATION.get();
      long lateUnits = SEARCH_UNITS.addAndGet(UNITS_PER_CHECK) - cancellationUnits;
      if (cancellationUnits >= 0
          && lateUnits > MAX_PROMPT_LATE_UNITS
          && lateUnits <= MAX_LATE_UNITS) {
        LockSupport.parkNanos(LATE_SLEEP_NANOS);
      }
    } else if (thread instanceof WorkerThread
        || !SHARED_THREAD.matcher(thread.getName()).matches()) {
      return;
    }
    long stepUnits = COUNTERS[offset] - COUNTERS[offset + 1];
    LONGEST_STEP_UNITS.accumulateAndGet(stepUnits, Math::max);
    if (isMeasuring
        && stepUnits > MAX_STEP_UNITS
        && stepUnits <= MAX_STEP_UNITS + UNITS_PER_CHECK
        && VIOLATIONS.isEmpty()) {
      addViolation(
          "over %d units without a poll:%s".formatted(MAX_STEP_UNITS, describeStack(thread)));
    }
  }

  private static List<WorkerThread> listWorkers() {
    Thread[] threads = new Thread[2 * Thread.activeCount()];
    return Arrays.stream(threads, 0, Thread.enumerate(threads))
        .filter(WorkerThread.class::isInstance)
        .map(WorkerThread.class::cast)
        .toList();
  }

  private static String describeStack(Thread thread) {
    String frames =
        Arrays.stream(thread.getStackTrace())
            .filter(frame -> frame.getClassName().matches("com\\.kavra\\.search\\.(?!accept).*"))
            .limit(14)
            .map(frame -> " " + frame.getFileName() + ":" + frame.getLineNumber())
            .collect(joining());
    return frames.isEmpty() ? "" : "\n" + thread.getName() + " at" + frames;
  }

  private static long readOldBytes() {
    return OLD_GENERATION.getUsage().getUsed();
  }

  private static int getCounterOffset() {
    return ((int) Thread.currentThread().threadId() & THREAD_MASK) * STRIDE;
  }
}
