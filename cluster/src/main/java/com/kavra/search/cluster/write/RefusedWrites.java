package com.kavra.search.cluster.write;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.document.WriteOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one request that got 429 or 503. A client sends those again, so no later write to
 * the same id may apply: the retry would overwrite it. As in {@link ChunkSelector}, only the names
 * of two different indices are known to denote different documents. Confined like the {@link
 * PendingBulk} of the request.
 */
final class RefusedWrites {
  private record Refusal(int requestIndex, KavraException error) {
    static Refusal selectEarlier(@Nullable Refusal first, Refusal second) {
      return first != null && first.requestIndex < second.requestIndex ? first : second;
    }
  }

  private record DocumentKey(String indexName, @Nullable String id) {}

  /** The earliest refusals of one id. */
  private static final class IdRefusals {
    final Map<String, Refusal> byIndexName = HashMap.newHashMap(1);
    @Nullable Refusal underAnyName;

    /** Under an alias, or under a name that denotes no index. */
    @Nullable Refusal underOtherName;
  }

  private final List<PendingWrite> writes;
  private final ClusterMapSource mapSource;

  /** Has the ids that several writes share. Null until the first refusal. */
  private @Nullable Map<String, IdRefusals> refusalsById;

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
    if (refusalsById == null) {
      refusalsById = findRepeatedIds();
    }
    IdRefusals refusals = refusalsById.get(write.request.id());
    if (refusals == null) {
      return;
    }
    Refusal refusal = new Refusal(write.requestIndex, error);
    refusals.underAnyName = Refusal.selectEarlier(refusals.underAnyName, refusal);
    String name = write.request.index();
    if (name.equals(findIndexName(name))) {
      refusals.byIndexName.merge(name, refusal, Refusal::selectEarlier);
    } else {
      refusals.underOtherName = Refusal.selectEarlier(refusals.underOtherName, refusal);
    }
  }

  /** Returns the error of an earlier write whose retry could overwrite {@code write}, if any. */
  @Nullable KavraException findEarlierRefusal(PendingWrite write) {
    IdRefusals refusals = refusalsById == null ? null : refusalsById.get(write.request.id());
    if (refusals == null || refusals.underAnyName == null) {
      return null;
    }
    String name = write.request.index();
    Refusal refusal = refusals.underAnyName;
    if (name.equals(findIndexName(name))) {
      Refusal underSameName = refusals.byIndexName.get(name);
      refusal =
          underSameName == null
              ? refusals.underOtherName
              : Refusal.selectEarlier(refusals.underOtherName, underSameName);
    }
    return refusal != null && refusal.requestIndex < write.requestIndex ? refusal.error : null;
  }

  /**
   * Returns the final {@code outcomes} of the request in a form that is safe to retry.
   *
   * <p>A 404 or 409 after a refusal may be its consequence, and becomes that refusal. A refusal
   * before a success in the same index becomes a 409, which no client sends again. That needs a
   * name that came to denote the other's index while both writes were in flight.
   */
  List<WriteOutcome> reviseOutcomes(List<WriteOutcome> outcomes) {
    if (refusalsById == null || refusalsById.isEmpty()) {
      return outcomes;
    }
    List<WriteOutcome> revisedOutcomes = new ArrayList<>(outcomes);
    Set<DocumentKey> laterSuccesses = new HashSet<>();
    for (PendingWrite write : writes.reversed()) {
      if (!refusalsById.containsKey(write.request.id())) {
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
    String indexName = findIndexName(write.request.index());
    if (indexName == null
        || !revisedError.getType().isRetryable()
        || !laterSuccesses.contains(new DocumentKey(indexName, write.request.id()))) {
      return revisedError;
    }
    return ErrorType.VERSION_CONFLICT
        .createException(
            "[%s]: not applied, and a later item of this request has written this id in index [%s]: %s",
            write.request.id(), indexName, revisedError.getMessage())
        .toCompactForm();
  }

  private Map<String, IdRefusals> findRepeatedIds() {
    Set<String> ids = new HashSet<>();
    Map<String, IdRefusals> repeatedIds = new HashMap<>();
    for (PendingWrite write : writes) {
      String id = write.request.id();
      if (id != null && !ids.add(id)) {
        repeatedIds.computeIfAbsent(id, _ -> new IdRefusals());
      }
    }
    return repeatedIds;
  }

  /** Returns the name of the one index that takes the writes to {@code name}, if there is one. */
  private @Nullable String findIndexName(String name) {
    List<IndexMetadata> indices = mapSource.getMap().getNameResolver().findWriteIndices(name);
    return indices.size() == 1 ? indices.getFirst().name() : null;
  }
}
