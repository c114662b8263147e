package com.kavra.search.model.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Work on a repository that the controller has accepted. A job leaves the map when it succeeds. The
 * jobs of one repository run one at a time, in the order of the map.
 *
 * @param id chosen at random by the sender. A created snapshot has it as its UUID.
 * @param snapshot the snapshot's name; for a deletion, the expression that was given
 * @param failure why the job has failed, or null while it waits or runs
 * @param resumeCount the later controllers that have run it; 0 before feature version 5
 */
public record SnapshotJob(
    String id,
    RepositoryInfo repository,
    String snapshot,
    long startEpochMillis,
    Task task,
    @Nullable String failure,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        int resumeCount) {

  /** What a job does. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface Task {}

  /**
   * Stores indices.
   *
   * @param metadata the client's own JSON object, if it gave one
   * @param aliasStates that of each index in the map from which the indices were selected. Empty
   *     before feature version 5, and after a failure.
   */
  public record Create(
      List<IndexId> indexIds,
      List<String> indexNames,
      @Nullable String metadata,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<AliasState> aliasStates)
      implements Task {}

  /** Deletes snapshots, finished or not, and then every file that no snapshot uses. */
  public record Delete(List<String> snapshotIds) implements Task {}

  /** Fills new indices, which stay unopened until all of them are complete. */
  public record Restore(String snapshotId, List<RestoredIndex> indices) implements Task {}

  /**
   * One index of a restore.
   *
   * @param sourceName the index's name in the snapshot
   * @param definition with the new id and name
   * @param partitionsByShard for each shard of the snapshot, the partitions to take from it
   */
  public record RestoredIndex(
      String sourceName, IndexMetadata definition, List<List<PartitionId>> partitionsByShard) {}

  public boolean isActive() {
    return failure == null;
  }

  /** Returns the indices that this job restores; none unless it is a restore. */
  public List<IndexId> getRestoredIndexIds() {
    return task instanceof Restore restore
        ? restore.indices().stream().map(index -> index.definition().id()).toList()
        : List.of();
  }

  /** Returns {@code create}, {@code delete} or {@code restore}. */
  public String getTaskName() {
    return task.getClass().getSimpleName().toLowerCase(Locale.ROOT);
  }

  public SnapshotJob withFailure(String reason) {
    Task retainedTask =
        task instanceof Create create
            ? new Create(create.indexIds(), create.indexNames(), create.metadata(), List.of())
            : task;
    return new SnapshotJob(
        id, repository, snapshot, startEpochMillis, retainedTask, reason, resumeCount);
  }

  public SnapshotJob withTask(Task newTask) {
    return new SnapshotJob(
        id, repository, snapshot, startEpochMillis, newTask, failure, resumeCount);
  }

  public SnapshotJob withResumeCount(int count) {
    return new SnapshotJob(id, repository, snapshot, startEpochMillis, task, failure, count);
  }
}
