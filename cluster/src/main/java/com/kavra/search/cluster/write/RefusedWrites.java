package com.kavra.search.cluster.write;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.document.WriteOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one request that got 429 or 503. A client sends those again, so no later write to
 * the same document may apply: the retry would overwrite it. Confined like the {@link PendingBulk}
 * of the request.
 */
final class RefusedWrites {
  private record Refusal(int requestIndex, KavraException error) {}

  /**
   * @param name of an index or an alias
   */
  private record DocumentKey(String name, @Nullable String id) {}

  private final List<PendingWrite> writes;
  private final ClusterMapSource mapSource;

  /** The earliest refusal, under both the name in its write and the index that this denoted. */
  private final Map<DocumentKey, Refusal> refusals = new HashMap<>();

  /** The ids that several writes share. Null until the first refusal. */
  private @Nullable Set<String> repeatedIds;

  /** The version of the map by which the names in {@link #refusals} were last resolved. */
  private long resolvedMapVersion = -1;

  private RefusedWrites(List<PendingWrite> writes, ClusterMapSource mapSource) {
    this.writes = writes;
    this.mapSource = mapSource;
  }

  /** Makes {@code writes}, which are in request order, report their refusals to the result. */
  static RefusedWrites trackWrites(List<PendingWrite> writes, ClusterMapSource mapSource) {
    RefusedWrites refusedWrites = new RefusedWrites(writes, mapSource);
    for (int index = 0; index < writes.size(); index++) {
      writes.get(index).refusedWrites = refusedWrites;
      writes.get(index).requestIndex = index;
    }
    return refusedWrites;
  }

  void recordRefusal(PendingWrite write, KavraException error) {
    if (repeatedIds == null) {
      repeatedIds = findRepeatedIds();
    }
    if (repeatedIds.contains(write.request.id())) {
      addRefusal(getKey(write), new Refusal(write.requestIndex, error));
    }
  }

  private void addRefusal(DocumentKey writtenKey, Refusal refusal) {
    for (DocumentKey key : listKeys(writtenKey)) {
      refusals.merge(
          key, refusal, BinaryOperator.minBy(Comparator.comparingInt(Refusal::requestIndex)));
    }
  }

  /** A retry reaches the index that its name denotes by then, as after the restore of an alias. */
  private void resolveRefusedNames() {
    long mapVersion = mapSource.getMap().getVersion();
    if (mapVersion != resolvedMapVersion) {
      resolvedMapVersion = mapVersion;
      new HashMap<>(refusals).forEach(this::addRefusal);
    }
  }

  /** Returns the error of an earlier write whose retry would overwrite {@code write}, if any. */
  @Nullable KavraException findEarlierRefusal(PendingWrite write) {
    if (refusals.isEmpty()) {
      return null;
    }
    resolveRefusedNames();
    for (DocumentKey key : listKeys(getKey(write))) {
      Refusal refusal = refusals.get(key);
      if (refusal != null && refusal.requestIndex < write.requestIndex) {
        return refusal.error;
      }
    }
    return null;
  }

  /**
   * Returns the final {@code outcomes} of the request in a form that is safe to retry.
   *
   * <p>A 404 or 409 after a refusal may be its consequence, and becomes that refusal. A refusal
   * before a success in the same index becomes a 409, which no client sends again. That needs a
   * name that came to denote the other's index during the request.
   */
  List<WriteOutcome> reviseOutcomes(List<WriteOutcome> outcomes) {
    if (refusals.isEmpty()) {
      return outcomes;
    }
    List<WriteOutcome> revisedOutcomes = new ArrayList<>(outcomes);
    Set<DocumentKey> laterSuccesses = new HashSet<>();
    for (PendingWrite write : writes.reversed()) {
      if (!requireNonNull(repeatedIds).contains(write.request.id())) {
        continue;
      }
      switch (outcomes.get(write.requestIndex)) {
        case WriteOutcome.Success success ->
            laterSuccesses.add(new DocumentKey(success.index(), success.id()));
        case WriteOutcome.Failure(KavraException error) ->
            revisedOutcomes.set(
                write.requestIndex,
                new WriteOutcome.Failure(reviseError(write, error, laterSuccesses)));
      }
    }
    return revisedOutcomes;
  }

  private KavraException reviseError(
      PendingWrite write, KavraException error, Set<DocumentKey> laterSuccesses) {
    int status = error.getType().getHttpStatus();
    KavraException refusal = status == 404 || status == 409 ? findEarlierRefusal(write) : null;
    KavraException revisedError = refusal == null ? error : refusal;
    DocumentKey retriedKey = listKeys(getKey(write)).getLast();
    if (!revisedError.getType().isRetryable() || !laterSuccesses.contains(retriedKey)) {
      return revisedError;
    }
    return ErrorType.VERSION_CONFLICT
        .createException(
            "[%s]: not applied, and a later item of this request has written this id in index [%s]: %s",
            write.request.id(), retriedKey.name, revisedError.getMessage())
        .toCompactForm();
  }

  private Set<String> findRepeatedIds() {
    Set<String> ids = new HashSet<>();
    Set<String> duplicateIds = new HashSet<>();
    for (PendingWrite write : writes) {
      String id = write.request.id();
      if (id != null && !ids.add(id)) {
        duplicateIds.add(id);
      }
    }
    return duplicateIds;
  }

  private static DocumentKey getKey(PendingWrite write) {
    return new DocumentKey(write.request.index(), write.request.id());
  }

  /** Returns {@code key}, and then the key for the index of its name, if that has one. */
  private List<DocumentKey> listKeys(DocumentKey key) {
    List<IndexMetadata> indices = mapSource.getMap().getNameResolver().findWriteIndices(key.name);
    return indices.size() == 1
        ? List.of(key, new DocumentKey(indices.getFirst().name(), key.id))
        : List.of(key);
  }
}
