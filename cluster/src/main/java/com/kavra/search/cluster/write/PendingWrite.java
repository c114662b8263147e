package com.kavra.search.cluster.write;

import static java.util.Objects.requireNonNull;

import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import org.jspecify.annotations.Nullable;

/** The progress of one write. Confined like its {@link PendingBulk}. */
final class PendingWrite {
  /** Approximates the heap that the objects of one write hold, apart from its JSON. */
  private static final int OVERHEAD_BYTES = 256;

  final WriteRequest request;

  /** Set by validation, and cleared when a shard has another schema. */
  @Nullable Validated validated;

  /** Every older partition of the slot is known to be sealed and to lack the id (I9). */
  int generation;

  /**
   * A shard's advice on where the partition is, which overrides the cluster map for one attempt.
   */
  @Nullable ShardLocation redirectTarget;

  /** How many shards have answered that they do not own the partition. */
  int redirectCount;

  @Nullable WriteOutcome outcome;

  /** A write that is valid under the schema of {@code index}, in the form that the log stores. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Validated(
      IndexMetadata index, String id, int slot, boolean isColumnUpdate, byte[] encodedOperation) {}

  PendingWrite(WriteRequest request) {
    this.request = request;
  }

  Validated getValidated() {
    return requireNonNull(validated);
  }

  void setFailure(KavraException error) {
    outcome = new WriteOutcome.Failure(error.toCompactForm());
  }

  /** Forgets the validation and the route, because the name may now denote another index. */
  void reset() {
    validated = null;
    generation = 0;
    redirectTarget = null;
  }

  static long estimateSizeBytes(WriteRequest request) {
    return OVERHEAD_BYTES
        + switch (request.action()) {
          case WriteAction.Update update ->
              (long) update.patch().length + (update.upsert() == null ? 0 : update.upsert().length);
          case WriteAction.Index index -> index.source().length;
          case WriteAction.Create create -> create.source().length;
          case WriteAction.Delete _ -> 0;
        };
  }
}
