package com.kavra.search.cluster.shard.state;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.shard.protocol.JobReceipts;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.JobTag;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.job.JobCursor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes a job change each document at most once, whichever nodes run it, and lets a resumed job
 * count what its last checkpoint lacks. Unlike a session, a receipt moves with its partition,
 * because the node that resumes does not know where the write was sent. Confined to the writer
 * thread.
 */
public final class JobTable {
  /** Several times the jobs that can be active. A job that is not listed cannot write. */
  private static final int MAX_JOB_COUNT = 256;

  private final SequencedMap<Long, Entry> entries = new LinkedHashMap<>();

  private static final class Entry {
    final Map<String, JobReceipts.Receipt> receiptsById = new LinkedHashMap<>();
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

  /** Applies {@code ShardCommand.OpenJob}. */
  JobReceipts openJob(long jobId, long attempt) {
    return advanceAttempt(jobId, attempt).toReceipts(jobId, _ -> true);
  }

  /** Returns the outcome of a write that must not be applied, or null if it must. */
  @Nullable OperationOutcome findOutcome(JobTag tag, String id) {
    Entry entry = entries.get(tag.jobId());
    if (entry == null || entry.attempt != tag.attempt()) {
      return new OperationOutcome.Failure(
          new KavraException(
              ErrorType.JOB_SUPERSEDED, "the shard has not opened this attempt of the task"));
    }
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
    return entries.entrySet().stream()
        .map(entry -> entry.getValue().toReceipts(entry.getKey(), isSelected))
        .toList();
  }

  /** Merges a result of {@link #exportJobs} into this table. */
  void importJobs(List<JobReceipts> jobs) {
    for (JobReceipts job : jobs) {
      Entry entry = advanceAttempt(job.jobId(), job.attempt());
      entry.advanceWatermark(job.stage(), job.minOrderValue());
      if (entry.attempt != JobReceipts.ENDED && entry.stage == job.stage()) {
        job.receipts().forEach(receipt -> entry.receiptsById.put(receipt.id(), receipt));
      }
    }
  }

  private Entry advanceAttempt(long jobId, long attempt) {
    if (entries.size() >= MAX_JOB_COUNT && !entries.containsKey(jobId)) {
      entries.remove(
          entries.entrySet().stream()
              .filter(entry -> entry.getValue().attempt == JobReceipts.ENDED)
              .findFirst()
              .orElseGet(entries::firstEntry)
              .getKey());
    }
    if (attempt == JobReceipts.ENDED) {
      entries.put(jobId, new Entry());
    }
    Entry entry = entries.computeIfAbsent(jobId, _ -> new Entry());
    entry.attempt = Math.max(entry.attempt, attempt);
    return entry;
  }
}
