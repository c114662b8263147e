package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.TombstoneTimes;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.column.VersionedArray;
import com.kavra.search.engine.source.JsonDifference;
import com.kavra.search.engine.source.SourceMerger;
import com.kavra.search.engine.source.StoredSource;
import com.kavra.search.engine.storage.state.CurrentDocument;
import com.kavra.search.engine.storage.state.PartitionCounters;
import com.kavra.search.engine.storage.write.DocumentStore.ColumnComparison;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.FieldMapping;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies one {@link WriteOperation} with OpenSearch's rules for versions, conflicts, upserts and
 * no-ops. Everything that can fail happens before the first change. Confined to the writer thread.
 */
final class OperationApplier {
  /** A scripted upsert that creates nothing has OpenSearch's values for "none". */
  private static final OperationOutcome NOOP_WITHOUT_DOCUMENT =
      new OperationOutcome.Success(WriteResult.NOOP, /* version= */ -1, /* sequenceNumber= */ -2);

  /** Every shard of a request can return one such document before the coordinator counts any. */
  private static final int MAX_RETURNED_DOCUMENT_BYTES = 2 << 20;

  private final DocumentStore store;
  private final BudgetMeter meter;
  private final PartitionCounters partition;
  private final WriteOperation operation;
  private final PreparedWrite write;
  private final @Nullable CurrentDocument current;
  private final boolean isLive;
  private final long timestampMillis;
  private final ConditionChecker conditions;
  private final DocumentReplacer replacer;

  private OperationApplier(
      DocumentStore store,
      BudgetMeter meter,
      int partitionOrdinal,
      PreparedWrite write,
      @Nullable CurrentDocument current,
      long timestampMillis) {
    this.timestampMillis = timestampMillis;
    this.store = store;
    this.meter = meter;
    this.partition = store.getCounters(partitionOrdinal);
    this.operation = write.operation;
    this.write = write;
    this.current = current;
    this.isLive = current != null && current.isLive();
    this.conditions = new ConditionChecker(operation, current);
    this.replacer = new DocumentReplacer(store, meter, partition, write, current);
  }

  /**
   * Applies {@code write}, whose id has the document or tombstone {@code current} in the partition.
   */
  static OperationOutcome apply(
      DocumentStore store,
      BudgetMeter meter,
      int partitionOrdinal,
      PreparedWrite write,
      @Nullable CurrentDocument current,
      long timestampMillis) {
    OperationApplier applier =
        new OperationApplier(store, meter, partitionOrdinal, write, current, timestampMillis);
    applier.partition.updateUnindexedFieldState(
        store.getMapping(),
        meter.getBudget().isUnlimited() ? FeatureVersion.V1 : meter.getBudget().entryVersion());
    try {
      OperationOutcome result =
          switch (write.operation.action()) {
            case WriteAction.Update update -> {
              OperationOutcome outcome = applier.applyUpdate(update);
              if (update.defersLaterWrites()) {
                meter.deferLaterWrites(write.operation.id());
              }
              yield outcome;
            }
            case WriteAction.ScriptedUpdate update -> applier.applyScript(update);
            case WriteAction.Index index -> applier.applyIndex(index.source(), write.document);
            case WriteAction.Create create -> applier.applyCreate(create.source());
            case WriteAction.Delete _ -> applier.applyDelete();
          };
      return write.operation.action().returnsSource()
              && result instanceof OperationOutcome.Success success
          ? applier.addSource(success)
          : result;
    } catch (KavraException e) {
      return new OperationOutcome.Failure(e);
    }
  }

  private OperationOutcome applyIndex(byte[] source, @Nullable PreparedDocument prepared) {
    long version = conditions.computeNextVersion();
    if (current != null && isLive && tryReplaceInPlace(current, source, version)) {
      meter.addUsedBytes(source.length);
      return replacer.createSuccess(version, current.getSequenceNumber());
    }
    if (prepared != null) {
      return replacer.replaceDocument(prepared, version);
    }
    return replacer.indexNewSource(source, version);
  }

  private OperationOutcome applyCreate(byte[] source) {
    if (current != null && isLive) {
      throw conditions.createConflict(
          "document already exists (current version [" + current.getVersion() + "])");
    }
    return applyIndex(source, write.document);
  }

  /** Deleting a missing document leaves a tombstone too, which external versions rely on. */
  private OperationOutcome applyDelete() {
    long version = conditions.computeNextVersion();
    WriteBudget.HeapState heapState = meter.getBudget().heapState();
    if (current == null && heapState.isTombstoneLimitReached()) {
      throw ErrorType.BUSY.createException(
          "[%s]: the document does not exist, and its tombstone would take the columns on a node of the shard further past their limit of %d bytes; retry after shard.tombstone_retention, lower index.gc_deletes, delete documents or indices, or raise the heap size",
          operation.id(), heapState.reachedColumnLimitBytes());
    }
    long deletedAtMillis =
        isExternalDelete() ? TombstoneTimes.markExternal(timestampMillis) : timestampMillis;
    long seqNo = partition.takeSequenceNumber();
    store.remove(current, write.findRemovedText(current, /* replacement= */ null));
    store.addTombstone(write.key, partition.getPartitionOrdinal(), deletedAtMillis, version, seqNo);
    return new OperationOutcome.Success(
        isLive ? WriteResult.DELETED : WriteResult.NOT_FOUND, version, seqNo);
  }

  /** A further delete without a version must not shorten the retention of an external one. */
  private boolean isExternalDelete() {
    return meter.getBudget().entryVersion().isAtLeast(FeatureVersion.V6)
        && (operation.condition() instanceof WriteCondition.ExternalVersion
            || (current != null
                && !isLive
                && TombstoneTimes.isExternal(
                    current.leaf().getContent().getDeletedAtMillis(current.document()))));
  }

  private OperationOutcome applyScript(WriteAction.ScriptedUpdate update) {
    ScriptResolver resolver = new ScriptResolver(store, meter, operation, update);
    WriteOperation result;
    try {
      if (current == null || !isLive) {
        result = resolver.resolveUpsert(requireUpsert(update.upsert()));
      } else {
        // A conflict takes precedence over the script's no-op or error.
        var _ = conditions.computeNextVersion();
        checkReturnedSize(current.getSourceRecordLength());
        result = resolver.resolveUpdate(current);
      }
    } catch (ScriptResolver.OversizedResultException e) {
      // The checks that precede the one of the size when a result is indexed.
      checkReturnedSize(e.getResultBytes());
      var _ = conditions.computeNextVersion();
      replacer.checkBufferHasRoom();
      throw replacer.createSizeError(e.getResultBytes());
    }
    if (result == null) {
      return current != null && isLive ? createNoop(current) : NOOP_WITHOUT_DOCUMENT;
    }
    if (result.action() instanceof WriteAction.Index(byte[] source)) {
      checkReturnedSize(source.length);
    }
    return apply(
        store,
        meter,
        partition.getPartitionOrdinal(),
        write.withScriptResult(result, update.maxNestedCount(), resolver.findOpenedSource()),
        current,
        timestampMillis);
  }

  private void checkReturnedSize(long documentBytes) {
    if (documentBytes > MAX_RETURNED_DOCUMENT_BYTES && operation.action().returnsSource()) {
      throw ErrorType.TOO_LARGE.createException(
          "[%s]: an update returns [_source] only for a document of at most %d bytes, got %d; send it without [_source]",
          operation.id(), MAX_RETURNED_DOCUMENT_BYTES, documentBytes);
    }
  }

  private OperationOutcome addSource(OperationOutcome.Success success) {
    CurrentDocument document = store.find(write.key, partition.getPartitionOrdinal());
    if (document == null || !document.isLive()) {
      return success;
    }
    byte[] source = document.readSource(store.getMapping());
    meter.recordReturnedSource(source.length);
    return new OperationOutcome.Success(
        success.result(), success.version(), success.sequenceNumber(), source);
  }

  private byte[] requireUpsert(byte @Nullable [] upsert) {
    if (upsert == null) {
      throw ErrorType.DOCUMENT_MISSING.createException("[%s]: document missing", operation.id());
    }
    return upsert;
  }

  private OperationOutcome applyUpdate(WriteAction.Update update) {
    if (current == null || !isLive) {
      byte[] upsert = requireUpsert(update.upsert());
      checkReturnedSize(upsert.length);
      return applyIndex(upsert, null);
    }
    long version = conditions.computeNextVersion();
    if (update.returnsSource()) {
      checkReturnedSize((long) current.getSourceRecordLength() + update.patch().length);
    }
    ColumnComparison comparison = store.compareColumns(current, operation.columnValues());
    long sourceBytes =
        SourceCosts.computeSourceBytes(
            store,
            current,
            update,
            comparison,
            SourceCosts.mayExceedTokenLimit(
                store, operation, current, meter.getBudget().entryVersion()));
    return sourceBytes == 0
        ? updateLiveDocument(current, update, comparison, version)
        : store
            .getPreparer()
            .getMemory()
            .callWithMemory(
                sourceBytes, () -> updateLiveDocument(current, update, comparison, version));
  }

  private OperationOutcome updateLiveDocument(
      CurrentDocument current,
      WriteAction.Update update,
      ColumnComparison comparison,
      long version) {
    if (comparison == ColumnComparison.NOT_UPDATABLE) {
      return rewriteDocument(current, update, version);
    }
    if (update.detectNoop()
        && comparison != ColumnComparison.DIFFERENT
        && (comparison == ColumnComparison.EQUAL_LITERALS
            || !mergePatch(current, update).isChanged())) {
      return createNoop(current);
    }
    if (SourceCosts.mayExceedTokenLimit(
        store, operation, current, meter.getBudget().entryVersion())) {
      checkTokenCount(current, update);
    }
    // An entry without a budget has the effect that it had on the replicas of release 0.1.0.
    if (!meter.getBudget().isUnlimited()
        && partition.getUnindexedFieldState().mayAffect(current.getSequenceNumber())) {
      meter.addUsedBytes(current.getSourceRecordLength());
      if (store.hasUnindexedField(current, meter.getBudget().entryVersion())) {
        try {
          return replacer.indexUpdatedSource(
              update, mergePatch(current, update).json(), version, /* isColumnUpdate= */ true);
        } catch (KavraException e) {
          if (e.getType() != ErrorType.TOO_LARGE || !replacer.mayHaveOldDocuments()) {
            throw e;
          }
        }
      }
    }
    long seqNo = partition.takeSequenceNumber();
    store.updateColumns(current, operation.columnValues(), version, seqNo);
    return new OperationOutcome.Success(WriteResult.UPDATED, version, seqNo);
  }

  /** A document that an earlier version took past the limit can still be updated. */
  private void checkTokenCount(CurrentDocument document, WriteAction.Update update) {
    byte[] merged = mergePatch(document, update).json();
    if (!DocumentParser.exceedsTokenLimit(document.readSource(store.getMapping()))
        && DocumentParser.exceedsTokenLimit(merged)) {
      throw ErrorType.MAPPER_PARSING.createException(
          "[%s]: a document may have at most %d JSON tokens, but the update would give it more",
          operation.id(), Json.REQUEST_FACTORY.streamReadConstraints().getMaxTokenCount());
    }
  }

  private OperationOutcome rewriteDocument(
      CurrentDocument document, WriteAction.Update update, long version) {
    meter.addUsedBytes(document.getSourceRecordLength());
    boolean isPlanned = write.isPlannedFor(document);
    if (isPlanned && tryUpdateInPlace(document, write.inPlaceUpdate, version)) {
      return replacer.createSuccess(version, document.getSequenceNumber());
    }
    if (isPlanned && write.document != null) {
      return replacer.replaceDocument(write.document, version);
    }
    StoredSource source = document.openSource(store.getMapping(), VersionedArray.LATEST);
    SourceMerger.Result merged = mergeSource(source.getJson(), update);
    if (update.detectNoop() && !merged.isChanged()) {
      return createNoop(document);
    }
    // An update by query without a script sends an empty patch, to index the document again.
    boolean isEmptyPatch = update.patch().length == "{}".length();
    return !isPlanned
            && !isEmptyPatch
            && tryUpdateInPlace(
                document, planUpdate(document, source, merged.json(), merged.prefixEnd()), version)
        ? replacer.createSuccess(version, document.getSequenceNumber())
        : replacer.indexUpdatedSource(update, merged.json(), version, /* isColumnUpdate= */ false);
  }

  private boolean tryReplaceInPlace(CurrentDocument document, byte[] source, long version) {
    if (!InPlacePlanner.mayReplaceSource(
        document, source.length, meter.getBudget().entryVersion())) {
      return false;
    }
    if (write.isPlannedFor(document)) {
      return tryUpdateInPlace(document, write.inPlaceUpdate, version);
    }
    StoredSource oldSource =
        write.replacedSource != null
            ? write.replacedSource
            : document.openSource(store.getMapping(), VersionedArray.LATEST);
    return tryUpdateInPlace(
        document, planUpdate(document, oldSource, source, JsonDifference.NO_PREFIX), version);
  }

  private @Nullable InPlaceUpdate planUpdate(
      CurrentDocument document, StoredSource oldSource, byte[] newSource, int prefixEnd) {
    return store
        .getPreparer()
        .getInPlacePlanner()
        .planUpdate(
            document,
            VersionedArray.LATEST,
            oldSource,
            newSource,
            prefixEnd,
            /* isWellFormed= */ write.isScriptResult || operation.action().isUpdate(),
            meter.getBudget().entryVersion());
  }

  /** Called at most once for a write, since it records the changes of keywords. */
  private boolean tryUpdateInPlace(
      CurrentDocument document, @Nullable InPlaceUpdate update, long version) {
    if (update == null
        || write.hasPreviousEpoch
        || meter.getBudget().heapState().reachedColumnLimitBytes() > 0
        || store.mayHaveUnindexedField(document)
        || !update.areKeywordsAdmitted(
            store.getMapping(),
            (ordinal, term) ->
                store.getKeywordChurn().recordChange(ordinal, term, timestampMillis))) {
      return false;
    }
    store.updateInPlace(document, update, version, partition.takeSequenceNumber());
    return true;
  }

  private SourceMerger.Result mergePatch(CurrentDocument document, WriteAction.Update update) {
    meter.addUsedBytes(document.getSourceRecordLength());
    return mergeSource(document.readSource(store.getMapping()), update);
  }

  private SourceMerger.Result mergeSource(byte[] source, WriteAction.Update update) {
    return SourceMerger.merge(
        source, update.patch(), this::comparesNumbersByValue, meter.getBudget().entryVersion());
  }

  /**
   * A keyword or text field, also one that is mapped later, has different terms for 1.1 and 1.10.
   */
  private boolean comparesNumbersByValue(String path) {
    if (!meter.getBudget().entryVersion().isAtLeast(FeatureVersion.V3)) {
      return true;
    }
    List<FieldMapping> fields = store.getMapping().findFieldsAt(path);
    return !fields.isEmpty()
        && fields.stream()
            .allMatch(
                field -> field.type().isNumeric() && field.options().getCopyTargets().isEmpty());
  }

  private static OperationOutcome createNoop(CurrentDocument document) {
    return new OperationOutcome.Success(
        WriteResult.NOOP, document.getVersion(), document.getSequenceNumber());
  }
}
