package com.kavra.search.cluster.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.mapping.IndexSetting;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Validates the writes that the current schema does not cover, asking the controller to create
 * their indices and fields first. An invalid document adds nothing.
 *
 * <p>The whole group waits for each change, which keeps its order and leaves all of it validated
 * against one cluster map. Confined to the coordinator's executor.
 */
final class SchemaResolver {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final WriteValidator validator;
  private final ClusterMapSource mapSource;
  private final ClusterAdmin admin;
  private final SerialExecutor executor;

  SchemaResolver(
      WriteValidator validator,
      ClusterMapSource mapSource,
      ClusterAdmin admin,
      SerialExecutor executor) {
    this.validator = validator;
    this.mapSource = mapSource;
    this.admin = admin;
    this.executor = executor;
  }

  /** Validates {@code group} from the start, fails what is invalid, and passes on the rest. */
  void resolveGroup(WriteGroup group, Consumer<WriteGroup> nextStep) {
    if (group.bulk().isExpired(executor.getMonotonicNanos())) {
      group.fail(
          ErrorType.UNAVAILABLE.createException(
              "a change of index or mapping did not finish within the timeout"));
      return;
    }
    group.writes().forEach(PendingWrite::reset);
    ClusterMap map = mapSource.getMap();
    if (validator.validateUntilSchemaChange(group.writes(), map)) {
      group.continueUnfinished(nextStep);
      return;
    }
    PendingWrite blocked =
        group.writes().stream()
            .filter(write -> write.outcome == null && write.validated == null)
            .findFirst()
            .orElseThrow();
    String indexName = blocked.request.index();
    List<PendingWrite> waiting =
        group.writes().stream()
            .filter(
                write ->
                    write.outcome == null
                        && write.validated == null
                        && write.request.index().equals(indexName))
            .toList();
    IndexMetadata index = map.getNameResolver().findSingleIndex(indexName);
    CompletableFuture<Void> change =
        index == null ? resolveMissingIndex(indexName, waiting) : addFields(index, waiting);
    var _ =
        change.whenComplete(
            (_, failure) ->
                executor.schedule(
                    failure == null ? Duration.ZERO : RETRY_DELAY,
                    () -> group.continueUnfinished(rest -> resolveGroup(rest, nextStep))));
  }

  /** A delete creates no index, and neither does a document that is invalid under any mapping. */
  private CompletableFuture<Void> resolveMissingIndex(String name, List<PendingWrite> writes) {
    int fieldLimit = IndexSettings.DEFAULTS.getIntValue(IndexSetting.TOTAL_FIELDS_LIMIT);
    Map<PendingWrite, KavraException> errors = new LinkedHashMap<>();
    for (PendingWrite write : writes) {
      try {
        WriteValidator.extendMapping(
            Mapping.EMPTY,
            write.request,
            WriteValidator.scanWrites(Mapping.EMPTY, List.of(write), fieldLimit));
        if (!(write.request.action() instanceof WriteAction.Delete)) {
          return failOnRejection(admin.autoCreateIndex(name), writes);
        }
        errors.put(write, IndexNameResolver.createNotFoundException(name));
      } catch (RuntimeException e) {
        errors.put(write, KavraException.from(e));
      }
    }
    return mapSource
        .confirmLatestMap()
        .thenAcceptAsync(
            latest -> {
              if (latest.getNameResolver().findIndices(name).isEmpty()) {
                errors.forEach(PendingWrite::setFailure);
              }
            },
            executor);
  }

  /** Adds the new fields of all {@code writes} in one change. */
  private CompletableFuture<Void> addFields(IndexMetadata index, List<PendingWrite> writes) {
    int fieldLimit = index.settings().getIntValue(IndexSetting.TOTAL_FIELDS_LIMIT);
    Mapping mapping = index.schema().mapping();
    InferenceContext inference = WriteValidator.scanWrites(mapping, writes, fieldLimit);
    List<PendingWrite> extendingWrites = new ArrayList<>();
    for (PendingWrite write : writes) {
      try {
        Mapping extended = WriteValidator.extendMapping(mapping, write.request, inference);
        if (!extended.equals(mapping)) {
          extendingWrites.add(write);
          mapping = extended;
        }
      } catch (RuntimeException e) {
        // An error that depends on fields which are not yet final is left to the next round.
        if (extendingWrites.isEmpty()) {
          write.setFailure(KavraException.from(e));
        }
      }
    }
    if (extendingWrites.isEmpty()) {
      return completedFuture(null);
    }
    return failOnRejection(admin.addDynamicFields(index.id(), mapping), extendingWrites);
  }

  /**
   * Fails {@code writes} if the controller rejects {@code change} as invalid. Other errors are
   * retried.
   */
  private CompletableFuture<Void> failOnRejection(
      CompletableFuture<Void> change, List<PendingWrite> writes) {
    return change.whenCompleteAsync(
        (_, failure) -> {
          KavraException error = failure == null ? null : KavraException.from(failure);
          if (error != null
              && error.getType().getHttpStatus() == ErrorType.ILLEGAL_ARGUMENT.getHttpStatus()) {
            writes.forEach(write -> write.setFailure(error));
          }
        },
        executor);
  }
}
