package com.kavra.search.cluster.search.changes;

import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.engine.DocumentRevision;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.job.ChangePosition;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** Finds the oldest changes in one view, so that it returns a prefix of each partition's. */
final class ChangeScanTask implements ResumableTask<Changes>, DocumentRevision.Collector {
  private static final int REVISION_OVERHEAD_BYTES = 128;

  private final DocumentRevision.Scan scan;
  private final int maxRevisionCount;
  private final int[] sortedOrdinals;
  private final long[] startNumbers;

  /** One more than the highest {@code _seq_no} seen, parallel to {@link #sortedOrdinals}. */
  private final long[] endNumbers;

  private final PriorityQueue<DocumentRevision> newestFirst =
      new PriorityQueue<>(Comparator.comparingLong(this::computeOffset).reversed());

  /** A revision at least this far from its partition's start is left for the next read. */
  private long offsetLimit = Long.MAX_VALUE;

  ChangeScanTask(ShardView view, ChangeFeed.Request request) {
    this(view.snapshot().engine().startRevisionScan(), view.partitions(), request);
  }

  ChangeScanTask(DocumentRevision.Scan scan, PartitionSet partitions, ChangeFeed.Request request) {
    this.scan = scan;
    maxRevisionCount = request.maxRevisionCount();
    sortedOrdinals = partitions.toList().stream().mapToInt(PartitionId::toOrdinal).toArray();
    startNumbers = new long[sortedOrdinals.length];
    for (ChangePosition position : request.positions()) {
      int index = Arrays.binarySearch(sortedOrdinals, position.partition().toOrdinal());
      if (index >= 0) {
        startNumbers[index] = position.nextSequenceNumber();
      }
    }
    endNumbers = startNumbers.clone();
  }

  static long estimateBytes(DocumentRevision revision) {
    return REVISION_OVERHEAD_BYTES + 2L * revision.id().length();
  }

  @Override
  public boolean run(TimeSlice slice) {
    while (scan.advanceScan(this)) {
      if (slice.isExpired()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean selectRevision(int partitionOrdinal, long sequenceNumber) {
    int index = Arrays.binarySearch(sortedOrdinals, partitionOrdinal);
    if (index < 0 || sequenceNumber < startNumbers[index]) {
      return false;
    }
    endNumbers[index] = Math.max(endNumbers[index], sequenceNumber + 1);
    return maxRevisionCount > 0 && sequenceNumber - startNumbers[index] < offsetLimit;
  }

  @Override
  public void collectRevision(DocumentRevision revision) {
    newestFirst.add(revision);
    if (newestFirst.size() > maxRevisionCount) {
      offsetLimit = computeOffset(newestFirst.remove());
    } else {
      CurrentTask.reserveMemory(estimateBytes(revision));
    }
  }

  @Override
  public Changes getResult() {
    boolean isComplete = offsetLimit == Long.MAX_VALUE;
    long[] nextNumbers = (isComplete ? endNumbers : startNumbers).clone();
    for (DocumentRevision revision : newestFirst) {
      int index = findIndex(revision);
      nextNumbers[index] = Math.max(nextNumbers[index], revision.sequenceNumber() + 1);
    }
    return new Changes(
        List.copyOf(newestFirst),
        IntStream.range(0, sortedOrdinals.length)
            .mapToObj(
                i -> new ChangePosition(PartitionId.fromOrdinal(sortedOrdinals[i]), nextNumbers[i]))
            .toList(),
        isComplete);
  }

  private long computeOffset(DocumentRevision revision) {
    return revision.sequenceNumber() - startNumbers[findIndex(revision)];
  }

  private int findIndex(DocumentRevision revision) {
    return Arrays.binarySearch(sortedOrdinals, revision.partition().toOrdinal());
  }
}
