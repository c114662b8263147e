package com.kavra.search.cluster.controller;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.IndexRepair;
import com.kavra.search.cluster.RecoveredGroup;
import com.kavra.search.cluster.membership.MembershipMessages.JoinRequest;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexTemplate;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.cluster.StoredPipeline;
import com.kavra.search.model.cluster.StoredRankingFile;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingUpdate;
import com.kavra.search.model.vector.CodebookVersions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node can ask of the controller. {@link ClusterAdmin} describes the operations. Each has
 * the same effect however often, and however late, its attempts arrive.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface ControllerRequest {
  /** Throws a 400 if this request needs a later feature version than {@code version}. */
  default void checkSupportedBy(FeatureVersion version) {
    switch (this) {
      case ChangeJob _ -> version.checkSupports(FeatureVersion.V4, "a task");

      case SetCodebooks _ -> version.checkSupports(FeatureVersion.V6, "a codebook");
      case PutSearchPipeline _, DeleteSearchPipelines _ ->
          version.checkSupports(FeatureVersion.V6, "a search pipeline");
      case PutRankingFile _, DeleteRankingFiles _ ->
          version.checkSupports(FeatureVersion.V6, "learning to rank");
      case PutTemplate put -> put.template().settings().checkSupportedBy(version);
      case CreateIndex create -> checkDefinition(create.index(), version);
      case AutoCreateIndex create -> checkDefinition(create.index(), version);
      case AddDynamicFields add -> add.extended().checkSupported(version);
      case PutMapping put -> put.update().mapping().checkSupported(version);
      case UpdateSettings update -> update.update().checkSupportedBy(version);
      case StartSnapshotJob start
          when start.job().task() instanceof SnapshotJob.Restore restore -> {
        for (SnapshotJob.RestoredIndex index : restore.indices()) {
          version.checkSupports(index.definition().schema().featureVersion(), "the snapshot");
          checkDefinition(index.definition(), version);
        }
      }
      default -> {}
    }
  }

  private static void checkDefinition(IndexMetadata index, FeatureVersion version) {

    index.settings().checkSupportedBy(version);
    index.schema().mapping().checkSupported(version);
  }

  /** A request whose attempts have a short timeout, and which is repeated after any 503. */
  sealed interface Retryable extends ControllerRequest {}

  /** A request whose index names the controller resolves. */
  sealed interface ByName extends ControllerRequest {}

  /** Returns whether a client's definition decides what the request costs the controller. */
  static boolean hasDefinition(ControllerRequest request) {
    return request instanceof ByName
        || request instanceof CreateIndex
        || request instanceof AutoCreateIndex
        || request instanceof AddDynamicFields
        || request instanceof PutTemplate
        || request instanceof StartSnapshotJob;
  }

  record RegisterNode(JoinRequest join) implements Retryable {}

  /** The sender has applied the templates whose hash is {@code templateHash}. */
  record CreateIndex(
      IndexMetadata index,
      List<String> aliases,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long templateHash)
      implements Retryable {}

  record AutoCreateIndex(
      IndexMetadata index,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<String> aliases,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long templateHash)
      implements Retryable {}

  record AddDynamicFields(IndexId indexId, long schemaEpoch, Mapping extended)
      implements Retryable {}

  record RollOver(IndexId indexId, int generation) implements Retryable {}

  /** Has no effect unless the field has the {@code expected} codebooks. */
  record SetCodebooks(
      IndexId indexId, int fieldOrdinal, CodebookVersions expected, CodebookVersions updated)
      implements Retryable {}

  record GetStatus() implements Retryable {}

  /** By id, so that a delayed request cannot delete a later index of the same name. */
  record DeleteIndices(List<IndexId> indexIds) implements Retryable {}

  record PutMapping(String expression, MappingUpdate update) implements ByName {}

  record UpdateSettings(String expression, IndexSettings update) implements ByName {}

  record UpdateAliases(List<AliasAction> actions) implements ByName {}

  record StartMove(IndexId indexId, PartitionId partition, ShardId target)
      implements ControllerRequest {}

  record DrainNodes(List<String> nodeNames) implements ControllerRequest {}

  record CancelDrain(List<String> nodeNames) implements ControllerRequest {}

  record AbortMove(long moveId) implements ControllerRequest {}

  record PutRepository(RepositoryInfo repository) implements ControllerRequest {}

  record DeleteRepository(String name) implements ControllerRequest {}

  record PutTemplate(IndexTemplate template, boolean mustBeNew) implements ControllerRequest {}

  record DeleteTemplates(IndexTemplate.Kind kind, String namePattern)
      implements ControllerRequest {}

  record PutSearchPipeline(StoredPipeline pipeline) implements ControllerRequest {}

  record DeleteSearchPipelines(String namePattern) implements ControllerRequest {}

  record PutRankingFile(StoredRankingFile file) implements ControllerRequest {}

  record DeleteRankingFiles(@Nullable String key) implements ControllerRequest {}

  record StartSnapshotJob(SnapshotJob job) implements ControllerRequest {}

  record ChangeJob(JobChange change) implements Retryable {}

  record FinishRecovery() implements Retryable {}

  record EndRestore(String jobId, boolean opensIndices) implements ControllerRequest {}

  record RepairIndex(IndexRepair repair) implements ControllerRequest {}

  record RecordRecovery(List<NodeId> expelledNodes, @Nullable RecoveredGroup group)
      implements Retryable {}

  /** {@code upgradedNodes} have told the sender that they support {@code version}. */
  record FinalizeUpgrade(FeatureVersion version, List<NodeId> upgradedNodes) implements Retryable {}
}
