package com.kavra.search.model.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A by-query or reindex job, which the REST API calls a task.
 *
 * @param originNode the node that received the request
 * @param actionName see {@link JobAction#getApiName}
 * @param plan null once the cluster map has the job's result
 */
public record Job(
    long id,
    NodeId originNode,
    long startEpochMillis,
    String actionName,
    String description,
    @Nullable JobPlan plan,
    JobState state) {
  private static final int MAX_DESCRIPTION_LENGTH = 500;

  public Job {
    description = truncateText(description, MAX_DESCRIPTION_LENGTH);
  }

  /** Returns well-formed Unicode, which the encoding of the cluster map requires. */
  static String truncateText(String text, int maxLength) {
    return new String(Ascii.truncate(text, maxLength, "...").getBytes(UTF_8), UTF_8);
  }

  public String getTaskId() {
    return originNode + ":" + id;
  }

  public boolean isActive() {
    return state.result() == null;
  }

  /** Returns the index whose writes wait for this job's cutover, if there is one. */
  public Optional<IndexId> findFencedIndex() {
    return plan == null || state.cutover() == JobState.Cutover.NOT_STARTED
        ? Optional.empty()
        : Optional.of(plan.sources().getFirst().id());
  }

  /** Returns the destination of a live reindex until its swap. Only this job may write to it. */
  public Optional<IndexId> findReservedIndex() {
    return plan != null
            && plan.request().action() instanceof JobAction.Replace
            && state.cutover() != JobState.Cutover.SWAPPING
        ? Optional.ofNullable(plan.destination()).map(JobIndex::id)
        : Optional.empty();
  }

  public Job withState(JobState newState) {
    return new Job(
        id,
        originNode,
        startEpochMillis,
        actionName,
        description,
        newState.result() == null ? plan : null,
        newState);
  }
}
