package com.kavra.search.cluster.snapshot;

import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.snapshot.repository.StoredFile;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.transport.MessageType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of snapshots and restores. Those that start a copy are repeated to follow it. */
final class SnapshotMessages {
  static final MessageType<Probe, Boolean> CHECK_PROBE =
      MessageType.ofRecords("snapshot.check_probe", Probe.class, Boolean.class);
  static final MessageType<CaptureRequest, Capture> CAPTURE =
      MessageType.ofRecords("snapshot.capture", CaptureRequest.class, Capture.class);
  static final MessageType<UploadRequest, UploadResult> UPLOAD =
      MessageType.ofRecords("snapshot.upload", UploadRequest.class, UploadResult.class);
  static final MessageType<DownloadRequest, DownloadState> DOWNLOAD =
      MessageType.ofRecords("snapshot.download", DownloadRequest.class, DownloadState.class);

  /** Takes a job id. */
  static final MessageType<String, NodeProgress> GET_PROGRESS =
      MessageType.ofRecords("snapshot.get_progress", String.class, NodeProgress.class);

  /** {@code token} is null for a read-only repository. */
  record Probe(RepositoryInfo repository, @Nullable String token) {}

  /** Names a job to a node whose map may be older than {@code mapVersion}, which lists the job. */
  record JobReference(String id, RepositoryInfo repository, long mapVersion) {
    boolean hasEnded(ClusterMap map) {
      return map.getVersion() >= mapVersion && !map.isSnapshotJobActive(id);
    }
  }

  /** A request of a new {@code attemptId} releases the earlier captures of that job and index. */
  record CaptureRequest(JobReference job, String indexName, String attemptId, ShardId shardId) {}

  /**
   * A pinned checkpoint, which has every write that was acknowledged before the request.
   *
   * @param coveredPartitions those that the shard owned or had retired
   * @param heldPartitions those of which it has documents, hidden and fenced ones included
   */
  record Capture(
      NodeId nodeId,
      String id,
      IndexSchema schema,
      List<PartitionId> coveredPartitions,
      List<PartitionId> heldPartitions,
      long sizeBytes) {}

  record UploadRequest(String captureId) {}

  /**
   * The state of an upload.
   *
   * @param files null until all of them are durable in the repository
   * @param storedBytes the size of those that are
   */
  record UploadResult(@Nullable List<StoredFile> files, long storedBytes) {}

  record DownloadRequest(
      JobReference job, ShardId shardId, ExportId export, List<StoredFile> files) {}

  enum DownloadState {
    RUNNING,
    READY,
    /** The node's disk, or its mount of the repository, makes no progress. */
    STALLED,
    /** The node or its replica is down. */
    UNAVAILABLE
  }

  record NodeProgress(List<ShardProgress> shards) {}

  private SnapshotMessages() {}
}
