package com.kavra.search.engine.counts;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.engine.counts.PartitionLayout.SeparateGroup;
import com.kavra.search.model.PartitionId;
import com.kavra.search.scheduler.memory.HeapAccount;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;

/**
 * The exact live counts of the terms that searches have asked one replica for. It is a cache that
 * the writer keeps current: any part may be discarded, and a reader then scans the postings again.
 * Nothing is stored, and no outcome of a write depends on it.
 *
 * <p>Readers use a {@link CountView}, and take the lock only to add what they have scanned. {@link
 * #changeField} and {@link #discardField} are thread-safe. The other public methods belong to the
 * writer thread.
 */
public final class LiveCounts {
  /** Bounds the time for which an eviction or a fold holds the lock, at about 50 ms. */
  private static final int MAX_TERMS_PER_FIELD = 1 << 19;

  /** A longer term is rare, so its scan is short. */
  private static final int MAX_TERM_BYTES = 96;

  /** Keeping the counts through this many changes costs about as much as scanning them again. */
  private static final int MAX_CHANGES_WITHOUT_READ = 1 << 17;

  /** A reader skips the admission of a term if the lock takes longer. */
  private static final Duration READER_LOCK_TIMEOUT = Duration.ofNanos(200_000);

  /** A separate column that no read has needed for this long is folded into the main one. */
  private static final long SEPARATE_COLUMN_IDLE_NANOS = Duration.ofSeconds(30).toNanos();

  /** The columns of a move are filled again after this many new terms of a field. */
  private static final int TERMS_PER_FILL = 64;

  /** The columns and the fields, which are replaced together. The map is never modified. */
  record State(PartitionLayout layout, Map<String, FieldCounts> fields) {}

  private final HeapAccount account;
  private final Executor fillExecutor;
  private final AtomicBoolean isFilling = new AtomicBoolean();
  private final ReentrantLock lock = new ReentrantLock();
  private final CountLog log = new CountLog();

  private volatile State state = new State(PartitionLayout.create(0, List.of()), Map.of());
  private volatile List<CountedField> countedFields = List.of();
  private volatile boolean wasRead;
  private volatile boolean isEvictionRequested;

  // Guarded by the lock.
  private long accountedBytes;
  private boolean isClosed;

  // Confined to the writer thread.
  private boolean hasUnpublishedChange;
  private int changeCountSinceReadCheck;
  private List<List<PartitionId>> outgoingGroups = List.of();
  private Set<PartitionId> outgoingPartitions = Set.of();

  /** Creates empty counts. {@code fillExecutor} runs the scans that prepare for a cutover. */
  public LiveCounts(HeapAccount account, Executor fillExecutor) {
    this.fillExecutor = fillExecutor;
    this.account = account;
  }

  /** Returns the fields in which a document that is removed now would be analyzed. Thread-safe. */
  public List<CountedField> getCountedFields() {
    return countedFields;
  }

  /**
   * Must precede every change of a document. Returns the fields for which {@link #changeField} or
   * {@link #discardField} must follow before the next snapshot. A field that is added after this
   * call takes its counts from a later snapshot, so it may miss the change.
   */
  public List<CountedField> beginChange() {
    markChanged();
    if (++changeCountSinceReadCheck == MAX_CHANGES_WITHOUT_READ) {
      changeCountSinceReadCheck = 0;
      if (!wasRead) {
        runLocked(() -> setState(state.layout, Map.of()));
      }
      wasRead = false;
    }
    return countedFields;
  }

  /** Lets {@code action} add ({@code sign} 1) or subtract (-1) one document of a partition. */
  public void changeField(
      CountedField field, int partitionOrdinal, int sign, Consumer<FieldChange> action) {
    lock.lock();
    try {
      State current = state;
      FieldCounts counts = current.fields.get(field.name());
      if (counts != null) {
        action.accept(new FieldChange(counts, current.layout.listColumns(partitionOrdinal), sign));
      }
    } finally {
      lock.unlock();
    }
  }

  /** Forgets the counts of a field after a change whose terms are unknown. */
  public void discardField(CountedField field) {
    runLocked(
        () -> {
          Map<String, FieldCounts> remaining = new HashMap<>(state.fields);
          remaining.remove(field.name());
          setState(state.layout, remaining);
        });
  }

  /** Returns the version of a new snapshot. No {@link #changeField} may be pending. */
  public long publishVersion() {
    hasUnpublishedChange = false;
    return log.publishPosition();
  }

  /**
   * Records that the documents of partitions that the shard lacked have been attached. They get a
   * column unless they {@code areOnlyDocuments}, because reads exclude them until their cutover.
   */
  public void addPartitions(Collection<PartitionId> partitions, boolean areOnlyDocuments) {
    markChanged();
    runLocked(
        () -> {
          if (!areOnlyDocuments
              && state.layout.hasCapacityFor(1)
              && partitions.stream().noneMatch(state.layout::hasColumn)) {
            addColumn(partitions, /* isInMainColumn= */ false);
            setState(state.layout.withFirstVersion(log.getPosition()), state.fields);
          } else {
            setState(state.layout, Map.of());
          }
        });
  }

  /** Records that partitions are dropped. No {@link #changeField} may be pending. */
  public void removePartitions(
      Set<PartitionId> partitions, Predicate<PartitionId> hasLiveDocuments) {
    markChanged();
    runLocked(
        () -> {
          Set<PartitionId> countedPartitions = new HashSet<>(partitions);
          for (int columnIndex = state.layout.getColumnCount() - 1;
              columnIndex > 0;
              columnIndex--) {
            SeparateGroup group = state.layout.getGroup(columnIndex);
            if (partitions.containsAll(group.partitions)) {
              group.partitions.forEach(countedPartitions::remove);
              removeColumn(
                  columnIndex,
                  group.isInMainColumn && group.partitions.stream().anyMatch(hasLiveDocuments)
                      ? -1
                      : 0);
            }
          }
          if (countedPartitions.stream().anyMatch(hasLiveDocuments)) {
            setState(state.layout, Map.of());
          }
        });
  }

  /**
   * Gives a column to each group of partitions that reads will soon exclude together, which a
   * background task then fills.
   */
  public void setOutgoingGroups(List<List<PartitionId>> groups) {
    if (!groups.equals(outgoingGroups)) {
      outgoingGroups = groups;
      outgoingPartitions = groups.stream().flatMap(List::stream).collect(Collectors.toSet());
      runLocked(() -> groups.forEach(this::addColumnInMain));
    }
  }

  /** Evicts terms if the heap account is full, and folds the columns that no read needs. */
  public void runPeriodicChecks(long nowNanos) {
    if (!countedFields.isEmpty() && (isEvictionRequested || isAccountNearlyFull())) {
      runLocked(this::evictRareTerms);
    }
    for (SeparateGroup group : state.layout.separateGroups()) {
      if (group.isNeeded || group.partitions.stream().anyMatch(outgoingPartitions::contains)) {
        group.isNeeded = false;
        group.lastNeededNanos = nowNanos;
      } else if (nowNanos - group.lastNeededNanos > SEPARATE_COLUMN_IDLE_NANOS) {
        runLocked(
            () ->
                removeColumn(
                    state.layout.findColumn(group.partitions.getFirst().toOrdinal()),
                    group.isInMainColumn ? 0 : 1));
      }
    }
  }

  public void close() {
    runLocked(
        () -> {
          isClosed = true;
          setState(state.layout, Map.of());
        });
  }

  /** Returns the current state for a read. */
  State readState() {
    if (!wasRead) {
      wasRead = true;
    }
    return state;
  }

  Executor getFillExecutor() {
    return fillExecutor;
  }

  boolean tryStartFill() {
    return !isFilling.get() && isFilling.compareAndSet(false, true);
  }

  void finishFill() {
    isFilling.set(false);
  }

  /** Gives a column to partitions of the main column that a read excludes. */
  void separatePartitions(PartitionLayout layout, List<PartitionId> partitions) {
    if (layout.hasCapacityFor(1)) {
      tryRunLocked(layout, () -> addColumnInMain(partitions));
    }
  }

  /** Starts to record the changes of {@code terms} and of the field's totals, if there is room. */
  void admitTerms(PartitionLayout layout, CountedField field, List<BytesRef> terms) {
    tryRunLocked(
        layout,
        () -> {
          FieldCounts counts = state.fields.get(field.name());
          if (!hasCapacity(counts == null ? 0 : counts.getMemoryBytes())) {
            isEvictionRequested = true;
            return;
          }
          if (counts == null) {
            counts = new FieldCounts(field, log, layout.getColumnCount());
            Map<String, FieldCounts> extended = new HashMap<>(state.fields);
            extended.put(field.name(), counts);
            setState(layout, extended);
            requestFills();
          }
          addTerms(counts, terms);
        });
  }

  /** Lets {@code action} set counts of a field, unless the columns no longer have that layout. */
  void updateField(PartitionLayout layout, String fieldName, Consumer<FieldCounts> action) {
    tryRunLocked(
        layout,
        () -> {
          FieldCounts counts = state.fields.get(fieldName);
          if (counts != null) {
            action.accept(counts);
          }
        });
  }

  private void addTerms(FieldCounts counts, List<BytesRef> terms) {
    long previousBytes = counts.getMemoryBytes() + log.getMemoryBytes();
    for (BytesRef term : terms) {
      if (counts.getTermCount() == MAX_TERMS_PER_FIELD) {
        isEvictionRequested = true;
      } else if (term.length <= MAX_TERM_BYTES && counts.findEntry(term) == FieldCounts.NO_ENTRY) {
        counts.addTerm(term);
        if (counts.getTermCount() % TERMS_PER_FILL == 0) {
          requestFills();
        }
      }
    }
    log.ensureCapacity(counts.getTermCount());
    setAccountedBytes(
        accountedBytes + counts.getMemoryBytes() + log.getMemoryBytes() - previousBytes);
  }

  private void requestFills() {
    state.layout.separateGroups().forEach(group -> group.needsFill = true);
  }

  /** Returns whether a field of {@code fieldBytes} may double. */
  private boolean hasCapacity(long fieldBytes) {
    return account.getUsedBytes() + fieldBytes < account.getLimitBytes();
  }

  /** Makes idle replicas evict too, so that they cannot keep the account from a busy one. */
  private boolean isAccountNearlyFull() {
    long scaledBytes = account.getUsedBytes() / 3 * 4;
    return scaledBytes > account.getGuaranteedBytes() && scaledBytes > account.getLimitBytes();
  }

  private void evictRareTerms() {
    isEvictionRequested = false;
    Map<String, FieldCounts> remaining = new HashMap<>();
    state.fields.forEach(
        (name, counts) -> {
          if (counts.getTermCount() > 0) {
            remaining.put(name, counts.withoutRareTerms());
          }
        });
    setState(state.layout, remaining);
  }

  private void markChanged() {
    if (!hasUnpublishedChange) {
      hasUnpublishedChange = true;
      runLocked(log::skipPosition);
    }
  }

  private void addColumnInMain(List<PartitionId> partitions) {
    List<PartitionId> members =
        partitions.stream().filter(partition -> !state.layout.hasColumn(partition)).toList();
    if (!members.isEmpty() && state.layout.hasCapacityFor(1)) {
      addColumn(members, /* isInMainColumn= */ true);
    }
  }

  private void addColumn(Collection<PartitionId> partitions, boolean isInMainColumn) {
    setState(
        state.layout.withGroup(new SeparateGroup(partitions, isInMainColumn)),
        transformFields(FieldCounts::withNewColumn));
    while (!state.fields.isEmpty() && account.getUsedBytes() > account.getMaxBytes()) {
      evictRareTerms();
    }
  }

  /** Removes a separate column, after adding it {@code sign} times to the main one. */
  private void removeColumn(int columnIndex, int sign) {
    setState(
        state.layout.withoutColumn(columnIndex).withFirstVersion(log.getPosition()),
        transformFields(counts -> counts.withoutColumn(columnIndex, sign)));
  }

  private Map<String, FieldCounts> transformFields(UnaryOperator<FieldCounts> transformation) {
    Map<String, FieldCounts> transformed = new HashMap<>(state.fields);
    transformed.replaceAll((_, counts) -> transformation.apply(counts));
    return transformed;
  }

  private void setState(PartitionLayout layout, Map<String, FieldCounts> fields) {
    if (fields.isEmpty()) {
      log.freeRecords();
    } else {
      log.ensureCapacity(0);
    }
    state = new State(layout, fields);
    countedFields = fields.values().stream().map(FieldCounts::getField).toList();
    setAccountedBytes(
        log.getMemoryBytes()
            + fields.values().stream().mapToLong(FieldCounts::getMemoryBytes).sum());
  }

  private void setAccountedBytes(long byteCount) {
    account.addBytes(byteCount - accountedBytes);
    accountedBytes = byteCount;
  }

  private void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each change of the columns creates a layout.
  private void tryRunLocked(PartitionLayout expectedLayout, Runnable action) {
    if (Uninterruptibles.tryLockUninterruptibly(lock, READER_LOCK_TIMEOUT)) {
      try {
        if (!isClosed && state.layout == expectedLayout) {
          action.run();
        }
      } finally {
        lock.unlock();
      }
    }
  }
}
