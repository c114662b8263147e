package com.kavra.search.cluster.shard.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.kavra.search.cluster.shard.protocol.JobReceipts;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.JobTag;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.job.JobCursor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes a job change each document at most once, whichever nodes run it, and lets a resumed job
 * count what its last checkpoint lacks. Unlike a session, a receipt moves with its partition,
 * because the node that resumes does not know where the write was sent. Confined to the writer
 * thread.
 */
public final class JobTable {
  /**
   * Several times the jobs that can be active. A job that is not listed cannot write. From feature
   * version 5 on only ended jobs are evicted, and {@code LostJobCloser} bounds the others.
   */
  private static final int MAX_JOB_COUNT = 256;

  private final SequencedMap<Long, Entry> entries = new LinkedHashMap<>();

  private volatile ImmutableMap<Long, Entry> openEntries = ImmutableMap.of();

  private static final class Entry {
    final Map<String, JobReceipts.Receipt> receiptsById = new LinkedHashMap<>();

    /** This replica's count, which is not stored. */
    final AtomicLong writeCount = new AtomicLong();

    long attempt;
    int stage;
    long minOrderValue = Long.MIN_VALUE;

    void advanceWatermark(int newStage, long newMinOrderValue) {
      if (newStage > stage) {
        receiptsById.clear();
      } else if (newStage == stage && newMinOrderValue > minOrderValue) {
        receiptsById.keySet().removeIf(id -> JobCursor.computeOrderValue(id) < newMinOrderValue);
      } else {
        return;
      }
      stage = newStage;
      minOrderValue = newMinOrderValue;
    }

    JobReceipts toReceipts(long jobId, Predicate<PartitionId> isSelected) {
      return new JobReceipts(
          jobId,
          attempt,
          stage,
          minOrderValue,
          receiptsById.values().stream()
              .filter(receipt -> isSelected.test(receipt.partition()))
              .toList());
    }
  }

  /** Returns the writes of each job that has not ended, oldest first. Callable on any thread. */
  public Map<Long, Long> getOpenJobWriteCounts() {
    return ImmutableMap.copyOf(Maps.transformValues(openEntries, entry -> entry.writeCount.get()));
  }

  /** Applies {@code ShardCommand.OpenJob}. */
  JobReceipts openJob(long jobId, long attempt, FeatureVersion version) {
    evictJobs(jobId, attempt, version);
    Entry entry = advanceAttempt(jobId, attempt);
    publishOpenEntries();
    return entry.toReceipts(jobId, _ -> true);
  }

  /** Returns the outcome of a write that must not be applied, or null if it must. */
  @Nullable OperationOutcome findOutcome(JobTag tag, String id) {
    Entry entry = entries.get(tag.jobId());
    if (entry == null || entry.attempt != tag.attempt()) {
      return new OperationOutcome.Failure(
          new KavraException(
              ErrorType.JOB_SUPERSEDED, "the shard has not opened this attempt of the task"));
    }
    entry.writeCount.incrementAndGet();
    if (!tag.needsReceipt()) {
      return null;
    }
    entry.advanceWatermark(tag.stage(), tag.minOrderValue());
    if (tag.stage() < entry.stage || JobCursor.computeOrderValue(id) < entry.minOrderValue) {
      return new OperationOutcome.Failure(
          ErrorType.VERSION_CONFLICT.createException(
              "[%s]: the task has already passed the document", id));
    }
    JobReceipts.Receipt receipt = entry.receiptsById.get(id);
    return receipt == null
        ? null
        : new OperationOutcome.Success(receipt.result(), /* version= */ 0, /* sequenceNumber= */ 0);
  }

  /** Records a write for which {@link #findOutcome} has returned null. */
  void recordOutcome(JobTag tag, PartitionId partition, String id, OperationOutcome outcome) {
    if (tag.needsReceipt()
        && outcome instanceof OperationOutcome.Success success
        && success.result() != WriteResult.NOOP) {
      requireNonNull(entries.get(tag.jobId()))
          .receiptsById
          .put(id, new JobReceipts.Receipt(partition, id, success.result()));
    }
  }

  /** Returns every job, with its receipts in the selected partitions. */
  public List<JobReceipts> exportJobs(Predicate<PartitionId> isSelected) {
    return entries.isEmpty()
        ? List.of()
        : entries.entrySet().stream()
            .map(entry -> entry.getValue().toReceipts(entry.getKey(), isSelected))
            .toList();
  }

  /** Merges a result of {@link #exportJobs} into this table. */
  void importJobs(List<JobReceipts> jobs, FeatureVersion version) {
    if (jobs.isEmpty()) {
      return;
    }
    for (JobReceipts job : jobs) {
      evictJobs(job.jobId(), job.attempt(), version);
      mergeJob(job);
    }
    publishOpenEntries();
  }

  /** Fills an empty table from a checkpoint. */
  void loadJobs(List<JobReceipts> jobs) {
    jobs.forEach(this::mergeJob);
    publishOpenEntries();
  }

  private void mergeJob(JobReceipts job) {
    Entry entry = advanceAttempt(job.jobId(), job.attempt());
    entry.advanceWatermark(job.stage(), job.minOrderValue());
    if (entry.attempt != JobReceipts.ENDED && entry.stage == job.stage()) {
      job.receipts().forEach(receipt -> entry.receiptsById.put(receipt.id(), receipt));
    }
  }

  /** Makes room for {@code jobId}. From version 5 on, a job that ends now is evicted last. */
  private void evictJobs(long jobId, long attempt, FeatureVersion version) {
    boolean keepsOpenJobs = version.isAtLeast(FeatureVersion.V5);
    if (keepsOpenJobs && attempt == JobReceipts.ENDED) {
      entries.remove(jobId);
    }
    while (entries.size() >= MAX_JOB_COUNT && !entries.containsKey(jobId)) {
      var ended =
          entries.entrySet().stream()
              .filter(entry -> entry.getValue().attempt == JobReceipts.ENDED)
              .findFirst();
      if (ended.isEmpty() && keepsOpenJobs) {
        return;
      }
      entries.remove(ended.orElseGet(entries::firstEntry).getKey());
    }
  }

  private Entry advanceAttempt(long jobId, long attempt) {
    if (attempt == JobReceipts.ENDED) {
      entries.put(jobId, new Entry());
    }
    Entry entry = entries.computeIfAbsent(jobId, _ -> new Entry());
    entry.attempt = Math.max(entry.attempt, attempt);
    return entry;
  }

  private void publishOpenEntries() {
    openEntries =
        ImmutableMap.copyOf(
            Maps.filterValues(entries, entry -> entry.attempt != JobReceipts.ENDED));
  }
}
