package com.kavra.search.cluster.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.scheduler.SerialExecutor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which fields one group of writes may widen; see {@link LongWidening}. Confined to the
 * coordinator's executor.
 */
final class WideningCheck {
  private static final int MAX_CONCURRENT_SEARCH_COUNT = 8;

  private final StoredDataReader storedData;
  private final SerialExecutor executor;
  private final Map<String, String> refusalCausesByField = new HashMap<>();

  WideningCheck(StoredDataReader storedData, SerialExecutor executor) {
    this.storedData = storedData;
    this.executor = executor;
  }

  /**
   * Completes with whether each of {@code changedFields} may take its next transition from the
   * schema of {@code index}.
   */
  CompletableFuture<Boolean> checkFields(IndexMetadata index, List<FieldMapping> changedFields) {
    return Futures.collectWithConcurrency(
            changedFields.stream().filter(LongWidening::isWidened).toList(),
            MAX_CONCURRENT_SEARCH_COUNT,
            field ->
                findRefusalCause(index, field)
                    .thenApplyAsync(
                        cause -> {
                          cause.ifPresent(text -> refusalCausesByField.put(field.name(), text));
                          return cause.isEmpty();
                        },
                        executor))
        .thenApply(results -> !results.contains(false));
  }

  /** Makes {@code inference} refuse a fraction in each field that failed a check. */
  void addRefusals(InferenceContext inference) {
    refusalCausesByField.forEach(inference::refuseWidening);
  }

  void clearRefusals() {
    refusalCausesByField.clear();
  }

  private CompletableFuture<Optional<String>> findRefusalCause(
      IndexMetadata index, FieldMapping field) {

    if (!field.isIndexed() && !field.hasDocValues()) {
      return completedFuture(Optional.of("without [index] or [doc_values]"));
    }
    return storedData
        .findUnsafeInteger(index, field)
        .exceptionallyCompose(WideningCheck::translateMissingIndex)
        .thenApply(
            id ->
                id.map(
                    "while document [%s] has an integer beyond 2^53, which would be rounded"
                        ::formatted));
  }

  /** The name in the write may denote another index by now, so the write is validated again. */
  private static CompletableFuture<Optional<String>> translateMissingIndex(Throwable failure) {
    KavraException error = KavraException.from(failure);
    return CompletableFuture.failedFuture(
        error.getType() == ErrorType.INDEX_NOT_FOUND
            ? new KavraException(ErrorType.UNAVAILABLE, error.getMessage())
            : failure);
  }
}
