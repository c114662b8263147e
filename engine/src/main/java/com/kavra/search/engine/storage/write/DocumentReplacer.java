package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.storage.state.CurrentDocument;
import com.kavra.search.engine.storage.state.PartitionCounters;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.model.mapping.Mapping;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Validates and indexes the new version of one write's document, and removes the current one.
 * Writer thread only.
 */
final class DocumentReplacer {
  private final DocumentStore store;
  private final BudgetMeter meter;
  private final PartitionCounters partition;
  private final WriteOperation operation;
  private final PreparedWrite write;
  private final @Nullable CurrentDocument current;
  private final boolean isLive;

  DocumentReplacer(
      DocumentStore store,
      BudgetMeter meter,
      PartitionCounters partition,
      PreparedWrite write,
      @Nullable CurrentDocument current) {
    this.store = store;
    this.meter = meter;
    this.partition = partition;
    this.operation = write.operation;
    this.write = write;
    this.current = current;
    this.isLive = current != null && current.isLive();
  }

  /** Indexes the source of an index, a create, an upsert or a script. */
  OperationOutcome indexNewSource(byte[] source, long version) {
    try {
      return store
          .getPreparer()
          .getMemory()
          .callWithMemory(source.length, () -> indexSource(source, version));
    } catch (KavraException e) {
      if (e.getType().getHttpStatus() != 400
          || !write.isScriptResult
          || current == null
          || !isLive
          || !mayHaveRoundedIntegers()) {
        throw e;
      }
      return store
          .getPreparer()
          .getMemory()
          .callWithMemory(
              (long) source.length + current.getSourceRecordLength(),
              () -> indexWithRoundedIntegers(current, source, version, e));
    }
  }

  /** Throws {@code refusal} if {@code result} keeps none of the {@link RoundedIntegers}. */
  private OperationOutcome indexWithRoundedIntegers(
      CurrentDocument document, byte[] result, long version, KavraException refusal) {
    Mapping mapping = store.getMapping();
    meter.addUsedBytes(document.getSourceRecordLength());
    byte[] maskedResult =
        RoundedIntegers.maskStoredValues(
            mapping, result, document.readSource(mapping), meter.getBudget().entryVersion());
    if (maskedResult == null) {
      throw refusal;
    }
    return indexSource(maskedResult, version, result);
  }

  /**
   * Like {@link #indexSource}, but a stored value fails no update that an earlier release accepted.
   * As in a move, such a value stays in the source only.
   */
  OperationOutcome indexUpdatedSource(
      WriteAction.Update update, byte[] json, long version, boolean isColumnUpdate) {
    try {
      return indexSource(json, version);
    } catch (KavraException e) {
      if (e.getType().getHttpStatus() != 400
          || !(mayHaveOldDocuments() || mayHaveRoundedIntegers())
          || !(isColumnUpdate
              || Arrays.stream(FeatureVersion.values())
                  .filter(meter.getBudget().entryVersion()::isAtLeast)
                  .anyMatch(rules -> isValidSource(json, rules)))) {
        throw e;
      }
    }
    return write.hasPreviousEpoch
        ? requireAppendedFields()
        : indexValidValues(update, json, version);
  }

  private OperationOutcome indexValidValues(WriteAction.Update update, byte[] json, long version) {
    WriteBudget budget = meter.getBudget();
    DocumentIndexer indexer = store.getIndexer();
    long seqNo = partition.getNextSequenceNumber();
    try {
      // Throws if the current rules refuse the patch itself.
      indexer.indexDocument(operation.id(), parseSource(update.patch(), budget), budget, _ -> {});
      indexer.indexDocument(
          operation.id(),
          DocumentParser.parseStored(store.getMapping(), json, budget.entryVersion()),
          // Version 2 drops a token that is too long.
          new WriteBudget(
              budget.indexingBytes(),
              budget.documentMemoryBytes(),
              budget.heapState(),
              FeatureVersion.V2),
          prepared -> storeDocument(prepared, version));
    } catch (KavraException e) {
      recordRefusal(e, json);
      throw e;
    }
    return createSuccess(version, seqNo);
  }

  /** A document that is too large was expanded up to its limit. */
  private void recordRefusal(KavraException refusal, byte[] json) {
    meter.addUsedBytes(
        refusal.getType() == ErrorType.TOO_LARGE ? meter.getBudget().indexingBytes() : json.length);
  }

  /** Returns whether the entry has later rules than the release that created the index. */
  boolean mayHaveOldDocuments() {
    return meter.getBudget().entryVersion().isAtLeast(FeatureVersion.V3)
        && store.getPreparer().isIndexOfEarlierRelease();
  }

  /** Before version 5, an inferred float accepted integers that it rounds. */
  private boolean mayHaveRoundedIntegers() {
    return RoundedIntegers.canBeRefused(store.getMapping(), meter.getBudget().entryVersion());
  }

  private boolean isValidSource(byte[] json, FeatureVersion rules) {
    try {
      return DocumentParser.parseLogged(store.getMapping(), json, rules)
          .omittedFieldOrdinals()
          .isEmpty();
    } catch (KavraException _) {
      return false;
    }
  }

  private OperationOutcome indexSource(byte[] json, long version) {
    return indexSource(json, version, /* unmaskedJson= */ null);
  }

  /** Validates {@code json}, and indexes it or, if that is present, {@code unmaskedJson}. */
  private OperationOutcome indexSource(byte[] json, long version, byte @Nullable [] unmaskedJson) {
    WriteBudget budget = meter.getBudget();
    checkBufferHasRoom();
    if (json.length > WriteBudget.MAX_DOCUMENT_BYTES && !budget.isUnlimited()) {
      throw createSizeError(json.length);
    }

    long seqNo = partition.getNextSequenceNumber();
    try {
      DocumentPreparer preparer = store.getPreparer();
      if (write.hasPreviousEpoch && preparer.dependsOnAppendedFields(json, budget.entryVersion())) {
        return requireAppendedFields();
      }
      ParsedDocument parsed = parseSource(json, budget);
      if ((write.isScriptResult || (isLive && operation.action() instanceof WriteAction.Update))
          && parsed.dynamicUpdate() != null
          && budget.entryVersion().isAtLeast(FeatureVersion.V3)) {
        return requireInferredFields(json, budget.entryVersion());
      }
      if (unmaskedJson != null) {
        parsed =
            DocumentParser.parseStored(store.getMapping(), unmaskedJson, budget.entryVersion());
      }
      store
          .getIndexer()
          .indexDocument(
              operation.id(), parsed, budget, prepared -> storeDocument(prepared, version));
    } catch (KavraException e) {
      recordRefusal(e, json);
      throw e;
    }
    return createSuccess(version, seqNo);
  }

  KavraException createSizeError(long documentBytes) {
    return ErrorType.TOO_LARGE.createException(
        "[%s]: a document must be at most %d bytes, but the update would make it %d",
        operation.id(), WriteBudget.MAX_DOCUMENT_BYTES, documentBytes);
  }

  private OperationOutcome requireInferredFields(byte[] json, FeatureVersion entryVersion) {
    try {
      return requireMapping(
          InferenceContext.inferStoredFields(store.getMapping(), json, entryVersion));
    } catch (KavraException e) {
      if (!write.isScriptResult || !entryVersion.isAtLeast(FeatureVersion.V5)) {
        throw e;
      }
      recordRefusal(e, json);
      meter.recordUnmappedFields(operation.id(), Mapping.EMPTY.getSize());
      return new OperationOutcome.InferenceFailed(e);
    }
  }

  private OperationOutcome requireAppendedFields() {
    return requireMapping(
        store.getMapping().extractChanges(store.getPreparer().getPreviousMapping()));
  }

  private OperationOutcome requireMapping(Mapping additions) {
    meter.recordUnmappedFields(operation.id(), additions.getSize());
    return new OperationOutcome.MappingRequired(additions);
  }

  /** Release 0.1.0 had no limit on the values of a document, and may have acknowledged this one. */
  private ParsedDocument parseSource(byte[] json, WriteBudget budget) {
    if (write.isScriptResult) {
      ParsedDocument result =
          ScriptResolver.parseResult(store.getMapping(), json, budget.entryVersion());
      result.checkNestedCount(write.maxNestedCount);
      return result;
    }
    try {
      return DocumentParser.parseLogged(store.getMapping(), json, budget.entryVersion());
    } catch (KavraException e) {
      if (e.getType() == ErrorType.TOO_LARGE && budget.isUnlimited()) {
        return DocumentParser.parseStored(store.getMapping(), json, budget.entryVersion());
      }
      throw e;
    }
  }

  OperationOutcome replaceDocument(PreparedDocument document, long version) {
    checkBufferHasRoom();
    long seqNo = partition.getNextSequenceNumber();
    storeDocument(document, version);
    return createSuccess(version, seqNo);
  }

  private void storeDocument(PreparedDocument document, long version) {
    meter.recordStoredDocument(document);
    RemovedText removedText = write.findRemovedText(current, document);
    store.remove(current, removedText);
    store.addDocument(
        write.key,
        partition.getPartitionOrdinal(),
        document,
        version,
        partition.takeSequenceNumber(),
        removedText);
  }

  void checkBufferHasRoom() {
    long columnLimitBytes = meter.getBudget().heapState().reachedColumnLimitBytes();
    if (columnLimitBytes > 0) {
      throw ErrorType.BUSY.createException(
          "[%s]: the mappings and the numeric, date and boolean columns on a node of the shard have reached their limit of %d bytes, which follows from its heap size; delete documents or indices, add nodes, or raise the heap size",
          operation.id(), columnLimitBytes);
    }
    if (meter.getBudget().isBufferFull()) {
      throw ErrorType.BUSY.createException(
          "[%s]: the shard's write buffer is full because indexing is behind, and this write cannot be applied in place",
          operation.id());
    }
  }

  OperationOutcome createSuccess(long version, long seqNo) {
    return new OperationOutcome.Success(
        isLive ? WriteResult.UPDATED : WriteResult.CREATED, version, seqNo);
  }
}
