package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.forward.RowSource;
import com.kavra.search.engine.forward.TokenRows;
import com.kavra.search.scheduler.CurrentTask;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The frequencies of a {@link Lead} in the runs whose class does not bound them. No threshold
 * excludes those runs, so a search of a frequent word would read thousands of their rows each time.
 * They are read once, when searches have read half as many. Thread-safe.
 */
final class UnboundedRuns {
  /** Fewer rows cost less to read than this object does. */
  private static final int MIN_DOCUMENT_COUNT = 8;

  /** Bounds the delay of the search that reads a run. */
  private static final int MAX_RUN_SIZE = 8 * Scratch.BATCH_SIZE;

  private static final int RUN_OVERHEAD_BYTES = 48;

  private final int termId;
  private final RowSource rows;
  private final int documentCount;
  private final long memoryBytes;

  /** By the index of a run. */
  private final AtomicReferenceArray<@Nullable MeasuredRun> measuredRuns;

  /** Races may lose some. */
  private int readCount;

  /**
   * A run whose rows were read.
   *
   * @param scoreClass has the highest of {@code frequencies}, and is exact for each document with
   *     its own if it has {@link Lead#EXACT_FLAG}
   * @param frequencies by position in the run, unsigned
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record MeasuredRun(int scoreClass, byte[] frequencies) {}

  private UnboundedRuns(int termId, RowSource rows, int runCount, int documentCount) {
    this.termId = termId;
    this.rows = rows;
    this.documentCount = documentCount;
    measuredRuns = new AtomicReferenceArray<>(runCount);
    memoryBytes = documentCount + (long) RUN_OVERHEAD_BYTES * Math.min(runCount, documentCount);
  }

  /** Returns null if the runs of a term have few documents without a bound. */
  static @Nullable UnboundedRuns create(
      int[] runClasses, int[] runEnds, int termId, RowSource rows) {
    int documentCount = 0;
    int runCount = 0;
    for (int run = 0, start = 0; run < runEnds.length; start = runEnds[run++]) {
      if (Lead.getLeadFrequency(runClasses[run]) == Lead.UNBOUNDED_FREQUENCY) {
        documentCount += runEnds[run] - start;
        runCount = run + 1;
      }
    }
    return documentCount < MIN_DOCUMENT_COUNT
        ? null
        : new UnboundedRuns(termId, rows, runCount, documentCount);
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Records that a search has read the rows of {@code count} documents of these runs. */
  void recordReads(int count) {
    readCount = Math.min(documentCount, readCount + count);
  }

  /** Returns the run at index {@code run} of {@code lead}, or null if it is not worth reading. */
  @Nullable MeasuredRun findRun(Lead lead, int run, Scratch scratch) {
    if (readCount < documentCount / 2) {
      return null;
    }
    MeasuredRun measured = measuredRuns.getAcquire(run);
    int start = lead.getRunStart(run);
    if (measured == null && lead.runEnds[run] - start <= MAX_RUN_SIZE) {
      measured = measureRun(lead, lead.runClasses[run], start, lead.runEnds[run], scratch);
      measuredRuns.setRelease(run, measured);
    }
    return measured;
  }

  private MeasuredRun measureRun(Lead lead, int scoreClass, int start, int end, Scratch scratch) {
    byte[] frequencies = new byte[end - start];
    int[] values = scratch.borrowInts();
    int[] starts = scratch.borrowInts();
    int[] laneCounts = scratch.borrowInts();
    int norm = Lead.getNorm(scoreClass);
    int maxFrequency = 0;
    boolean hasOneNorm = true;
    for (int first = start; first < end; first += Scratch.BATCH_SIZE) {
      CurrentTask.pollPreemption();
      int count = Math.min(Scratch.BATCH_SIZE, end - first);
      lead.copyDocuments(first, count, values);
      TokenRows batch = rows.readRows(values, count, starts, laneCounts);
      batch.gatherFrequencies(termId, starts, laneCounts, count, values);
      for (int i = 0; i < count; i++) {
        frequencies[first - start + i] = (byte) Math.min(values[i], Lead.UNBOUNDED_FREQUENCY);
        maxFrequency = Math.max(maxFrequency, values[i]);
        hasOneNorm &= batch.getNorm(starts[i]) == norm;
      }
    }
    scratch.release(laneCounts);
    scratch.release(starts);
    scratch.release(values);
    boolean isExact = hasOneNorm && maxFrequency < Lead.UNBOUNDED_FREQUENCY;
    return new MeasuredRun(
        Lead.packClass(maxFrequency, Lead.getOtherFrequency(scoreClass), norm)
            | (isExact ? Lead.EXACT_FLAG : 0),
        frequencies);
  }
}
