package com.kavra.search.engine.search.flat;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.UpdateLog;
import com.kavra.search.engine.forward.TokenRows;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.flat.SegmentField.Priority;
import com.kavra.search.engine.search.flat.SortedLeadBuilder.Coverage;
import com.kavra.search.engine.search.rank.ColumnOrder;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SortedLead}s of the terms of a {@link SegmentField} for one column. Searches build
 * them, and read the column's {@link UpdateLog} once for all of them, since a document's row names
 * the terms that its update concerns. Thread-safe.
 */
final class SortedLeadTable {
  /** The term id that stands for every document of the leaf. */
  static final int ALL_DOCUMENTS = -1;

  /** Fewer documents are listed in about the time that a walk takes to start. */
  static final int MIN_SORTED_SIZE = 128;

  /** A search builds a sorted lead of this many documents alone, in about 2 ms. */
  private static final int MAX_SMALL_SIZE = 1 << 16;

  /** A larger term would take over 100 MB to sort whole. */
  private static final int MAX_WHOLE_SIZE = 5_000_000;

  /** A search adds about 1 ms to a larger build. */
  private static final int STEPS_PER_SEARCH = 8;

  /** A build starts once searches have spent about a seventh of its time without it. */
  private static final int SPENT_NANOS_PER_DOCUMENT = 3;

  /** Updates are applied in batches of at least one for this many documents, up to the maximum. */
  private static final int DOCUMENTS_PER_UNAPPLIED_UPDATE = 1 << 14;

  private static final int MAX_UNAPPLIED_COUNT = 64;

  /** Bounds the time that a search holds the lock. */
  private static final int MAX_BATCHES_PER_SEARCH = 2;

  private static final Coverage[] COVERAGES = Coverage.values();

  private final SegmentField field;
  private final UpdateLog log;

  /** The terms from this id on are too rare to be sorted. */
  private final int termCount;

  private final int minBatchSize;

  /**
   * For {@link #ALL_DOCUMENTS} and then each term: the sorted leads of its lowest and of its
   * highest values, which may be one. Each has every update before {@link #logPosition}.
   */
  private final AtomicReferenceArray<@Nullable SortedLead> sortedLeads;

  /** By term and coverage, the time that searches spent for lack of it. Races may lose some. */
  private final int[] spentNanos;

  /** Every search that lacks a large sorted lead continues this one, which bounds their heap. */
  private volatile @Nullable Build largeBuild;

  /** Guards the changes of {@link #sortedLeads} and of their logs. */
  private final ReentrantLock lock = new ReentrantLock();

  @GuardedBy("lock")
  private final List<Build> builds = new ArrayList<>();

  private volatile long logPosition;

  /** Whether searches start between the ends of this column, so that terms are sorted whole. */
  private volatile boolean hasInnerStarts;

  private volatile boolean isUsed;
  private volatile boolean isReleased;

  private final SortedLeadPrebuild prebuild;

  /** A build, and the updates of its term that were applied since it began. */
  private static final class Build {
    final int termId;
    final SortedLeadBuilder.Source source;
    final Coverage coverage;
    final long reservedBytes;
    final IntArrayList updatedDocuments = new IntArrayList();
    final LongArrayList updatedValues = new LongArrayList();

    /** Guards {@link #builder}, and stays set once that has finished or thrown. */
    final AtomicBoolean isBusy = new AtomicBoolean();

    @Nullable SortedLeadBuilder builder;

    Build(int termId, SortedLeadBuilder.Source source, Coverage coverage, long reservedBytes) {
      this.termId = termId;
      this.source = source;
      this.coverage = coverage;
      this.reservedBytes = reservedBytes;
    }
  }

  SortedLeadTable(SegmentField field, UpdateLog log) {
    this.field = field;
    this.log = log;
    termCount = field.countTermsWithSize(MIN_SORTED_SIZE);
    minBatchSize =
        Math.clamp(getSize(ALL_DOCUMENTS) / DOCUMENTS_PER_UNAPPLIED_UPDATE, 1, MAX_UNAPPLIED_COUNT);
    sortedLeads = new AtomicReferenceArray<>(2 * (termCount + 1));
    spentNanos = new int[COVERAGES.length * (termCount + 1)];
    logPosition = log.getEndPosition();
    prebuild = new SortedLeadPrebuild(this, field);
  }

  static long estimateEmptyBytes(SegmentField field) {
    return (2L + COVERAGES.length) * Integer.BYTES * field.countTermsWithSize(MIN_SORTED_SIZE);
  }

  boolean isOf(UpdateLog otherLog) {
    return log == otherLog;
  }

  /**
   * Returns the walk of a term in {@code order}, or null if the snapshot has no sorted lead for it.
   */
  @Nullable SortedWalk openWalk(int termId, ColumnOrder order, HitBatch batch) {
    if (termId >= termCount) {
      return null;
    }
    long endPosition = log.getEndPosition();
    applyDueUpdates(endPosition, batch.scratch);
    // Read first: a sorted lead that is removed afterwards gets no more updates.
    long position = logPosition;
    SortedLead sorted = sortedLeads.getAcquire(getSlot(termId, order.sort().isDescending()));
    if (sorted != null && sorted.isStale()) {
      // All terms become stale at about the same time, so each serves until it is replaced.
      Coverage end = order.sort().isDescending() ? Coverage.HIGHEST : Coverage.LOWEST;
      boolean _ =
          tryBuild(termId, sorted.coversAllValues() ? Coverage.ALL : end, batch.leaf.context);
    }
    return sorted != null
            && endPosition - position <= Scratch.BATCH_SIZE
            && order.column().getVersion() >= sorted.usableVersion
            && sorted.coversValue(order.sort().toKey(order.getFirstKey(batch.collector)))
        ? new SortedWalk(sorted, log, position, order, batch)
        : null;
  }

  /**
   * Records that a search has spent {@code nanos} for lack of a sorted lead, and does a part of a
   * build once that is worthwhile.
   */
  void recordMiss(
      int termId, Coverage required, boolean isDescending, float nanos, LeafContext context) {
    if (termId >= termCount) {
      return;
    }
    int size = getSize(termId);
    Coverage coverage = selectCoverage(termId, required);
    if (hasCoverage(termId, required) || (coverage == Coverage.ALL && size > MAX_WHOLE_SIZE)) {
      return;
    }
    prebuild.recordMiss(size, isDescending ? Coverage.HIGHEST : Coverage.LOWEST, context);
    int index = (termId + 1) * COVERAGES.length + coverage.ordinal();
    // The conversion saturates.
    spentNanos[index] = (int) ((float) spentNanos[index] + nanos);
    if (spentNanos[index] >= Math.min(Integer.MAX_VALUE, (long) SPENT_NANOS_PER_DOCUMENT * size)) {
      if (!tryBuild(termId, coverage, context) && coverage != required) {
        boolean _ = tryBuild(termId, required, context);
      }
    }
  }

  /** Records that a search starts between the lowest and the highest value of the column. */
  void recordInnerStart() {
    if (!hasInnerStarts) {
      hasInnerStarts = true;
    }
  }

  /** Returns whether a term has the sorted lead that a search from {@code end} would build. */
  boolean hasSortedLead(int termId, Coverage end) {
    return hasCoverage(termId, selectCoverage(termId, end));
  }

  /**
   * Does a part of the build of that sorted lead, or of the large one before it. Returns false if
   * there is no room, or the table is no longer used.
   */
  boolean tryPrebuild(int termId, Coverage end, LeafContext context) {
    applyDueUpdates(log.getEndPosition(), Scratch.getForThread());
    return !isReleased && tryBuild(termId, selectCoverage(termId, end), context);
  }

  /** Records that a search sorts by this column. */
  void markUsed() {
    if (!isUsed) {
      isUsed = true;
    }
  }

  /** Frees the sorted leads unless a search has sorted by this column since the last call. */
  void clearIfUnused() {
    if (isUsed) {
      isUsed = false;
      return;
    }
    lock.lock();
    try {
      removeAll();
    } finally {
      lock.unlock();
    }
  }

  /** Frees the heap of a table that is no longer used. */
  void releaseAll() {
    isReleased = true;
    lock.lock();
    try {
      removeAll();
      field.releaseBytes(estimateEmptyBytes(field));
    } finally {
      lock.unlock();
    }
  }

  /**
   * Does a part of a build, which for a large term may be another's. Returns false if there is no
   * room.
   */
  private boolean tryBuild(int termId, Coverage coverage, LeafContext context) {
    Build build = getSize(termId) <= MAX_SMALL_SIZE ? null : largeBuild;
    build = build != null ? build : startBuild(termId, coverage, context);
    if (build != null) {
      continueBuild(build);
    }
    return build != null;
  }

  private Coverage selectCoverage(int termId, Coverage required) {
    return hasInnerStarts && getSize(termId) <= MAX_WHOLE_SIZE ? Coverage.ALL : required;
  }

  private void applyDueUpdates(long endPosition, Scratch scratch) {
    if (endPosition - logPosition >= minBatchSize && lock.tryLock()) {
      try {
        applyUpdates(endPosition, scratch);
      } finally {
        lock.unlock();
      }
    }
  }

  private boolean hasCoverage(int termId, Coverage coverage) {
    SortedLead sorted = sortedLeads.getAcquire(getSlot(termId, coverage == Coverage.HIGHEST));
    return sorted != null && (coverage != Coverage.ALL || sorted.coversAllValues());
  }

  private @Nullable Build startBuild(int termId, Coverage coverage, LeafContext context) {
    boolean isLarge = getSize(termId) > MAX_SMALL_SIZE;
    SortedLeadBuilder.Source source = field.openSource(termId, context);
    int capacity = SortedLeadBuilder.computeCapacity(source.size(), coverage);
    long byteCount =
        SortedLead.estimateMemoryBytes(capacity, PackedInts.computeBitWidth(source.entryLimit()))
            + SortedLeadBuilder.estimateTemporaryBytes(capacity);
    Priority priority = coverage == Coverage.ALL ? Priority.MEDIUM : Priority.HIGH;
    if (!field.tryReserve(byteCount, priority, context)) {
      return null;
    }
    Build build = new Build(termId, source, coverage, byteCount);
    lock.lock();
    try {
      if (isLarge && largeBuild != null) {
        field.releaseBytes(byteCount);
        return null;
      }
      builds.add(build);
      largeBuild = isLarge ? build : largeBuild;
      return build;
    } finally {
      lock.unlock();
    }
  }

  private void continueBuild(Build build) {
    if (build.isBusy.getAndSet(true)) {
      return;
    }
    boolean isLarge = getSize(build.termId) > MAX_SMALL_SIZE;
    SortedLead sorted = null;
    try {
      SortedLeadBuilder builder = build.builder;
      if (builder == null) {
        builder = new SortedLeadBuilder(build.source, build.coverage, log);
        build.builder = builder;
      }
      for (int step = 0; sorted == null && (!isLarge || step < STEPS_PER_SEARCH); step++) {
        // The end of this search must not discard what others have built.
        if (!isLarge) {
          CurrentTask.pollPreemption();
        }
        sorted = builder.advance(Scratch.getForThread());
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      finishBuild(build, /* sorted= */ null);
      throw e;
    }
    if (sorted == null) {
      build.isBusy.set(false);
    } else {
      finishBuild(build, sorted);
    }
  }

  /** Ends {@code build}, and keeps its result unless the build was cancelled. */
  private void finishBuild(Build build, @Nullable SortedLead sorted) {
    lock.lock();
    try {
      if (!builds.remove(build)) {
        return;
      }
      largeBuild = largeBuild == build ? null : largeBuild;
      field.releaseBytes(build.reservedBytes - (sorted == null ? 0 : sorted.getMemoryBytes()));
      if (sorted != null) {
        for (int i = 0; i < build.updatedDocuments.size(); i++) {
          sorted.addUpdate(build.updatedDocuments.getInt(i), build.updatedValues.getLong(i));
        }
        int slot = getSlot(build.termId, build.coverage == Coverage.HIGHEST);
        replaceSlot(slot, sorted);
        if (sorted.coversAllValues()) {
          replaceSlot(slot ^ 1, sorted);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  @GuardedBy("lock")
  private void replaceSlot(int slot, @Nullable SortedLead sorted) {
    SortedLead previous = sortedLeads.getAndSet(slot, sorted);
    if (previous != null && previous != sortedLeads.getPlain(slot ^ 1)) {
      field.releaseBytes(previous.getMemoryBytes());
    }
  }

  @GuardedBy("lock")
  private void removeAll() {
    for (int slot = 0; slot < sortedLeads.length(); slot++) {
      replaceSlot(slot, /* sorted= */ null);
    }
    for (Build build : List.copyOf(builds)) {
      finishBuild(build, /* sorted= */ null);
    }
  }

  @GuardedBy("lock")
  private void applyUpdates(long endPosition, Scratch scratch) {
    int[] documents = scratch.borrowInts();
    long[] values = scratch.borrowLongs();
    for (int i = 0; i < MAX_BATCHES_PER_SEARCH && logPosition < endPosition; i++) {
      long position = logPosition;
      int count = log.readBatch(position, endPosition, documents, values);
      if (log.isRetained(position)) {
        addUpdates(documents, values, count, scratch);
        logPosition = position + count;
      } else {
        removeAll();
        logPosition = log.getEndPosition();
      }
    }
    scratch.release(values);
    scratch.release(documents);
  }

  @GuardedBy("lock")
  private void addUpdates(int[] documents, long[] values, int count, Scratch scratch) {
    int[] starts = scratch.borrowInts();
    int[] laneCounts = scratch.borrowInts();
    TokenRows rows = field.getRows().readRows(documents, count, starts, laneCounts);
    for (int i = 0; i < count; i++) {
      addUpdate(ALL_DOCUMENTS, documents[i], values[i]);
      for (int position = 0; position < TokenRows.countPositions(laneCounts[i]); position++) {
        int termId = rows.getTermId(starts[i], position);
        if (termId != TokenRows.NO_TERM && termId < termCount) {
          addUpdate(termId, documents[i], values[i]);
        }
      }
    }
    scratch.release(laneCounts);
    scratch.release(starts);
    Build large = largeBuild;
    if (large != null && large.updatedDocuments.size() > MAX_SMALL_SIZE) {
      // Searches have stopped asking for it.
      finishBuild(large, /* sorted= */ null);
    }
  }

  @GuardedBy("lock")
  private void addUpdate(int termId, int document, long value) {
    for (int slot = getSlot(termId, /* isHighest= */ false), end = slot + 2; slot < end; slot++) {
      SortedLead sorted = sortedLeads.getPlain(slot);
      if (sorted != null) {
        // A sorted lead in both slots ignores the repetition.
        sorted.addUpdate(document, value);
        if (sorted.isFull()) {
          replaceSlot(slot, /* sorted= */ null);
        }
      }
    }
    for (int i = 0; i < builds.size(); i++) {
      Build build = builds.get(i);
      if (build.termId == termId) {
        build.updatedDocuments.add(document);
        build.updatedValues.add(value);
      }
    }
  }

  private int getSize(int termId) {
    return termId == ALL_DOCUMENTS ? field.getMaxDocument() : field.estimateDocumentCount(termId);
  }

  private static int getSlot(int termId, boolean isHighest) {
    return 2 * (termId + 1) + (isHighest ? 1 : 0);
  }
}
