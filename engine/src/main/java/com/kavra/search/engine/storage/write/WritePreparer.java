package com.kavra.search.engine.storage.write;

import static com.kavra.search.engine.column.VersionedArray.LATEST;
import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.source.JsonDifference;
import com.kavra.search.engine.source.SourceMerger;
import com.kavra.search.engine.source.StoredSource;
import com.kavra.search.engine.storage.state.CurrentDocument;
import com.kavra.search.engine.storage.state.EngineMemory;
import com.kavra.search.engine.storage.state.KeywordChurn;
import com.kavra.search.engine.storage.state.OpenLeaf;
import com.kavra.search.engine.storage.state.SourceLoader;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.ParsedDocument;
import com.kavra.search.model.document.WriteAction;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Does the part of some writes that changes nothing: finds their ids, and patches, parses and
 * analyses their documents. A lookup is a chain of dependent cache misses, so each link is loaded
 * for all writes before the next. See journal/storage-speed.md.
 *
 * <p>Thread-safe while the writer applies earlier writes, as long as the leaves are retained and
 * the undo log keeps {@code version}.
 *
 * @param leaves the engine's leaves as of {@code version}, largest first
 * @param preparedBytes the indexing bytes of the documents prepared so far
 */
public record WritePreparer(
    List<OpenLeaf> leaves,
    long version,
    DocumentPreparer documentPreparer,
    KeywordChurn keywordChurn,
    FeatureVersion entryVersion,
    EngineMemory memory,
    SourceLoader sourceLoader,
    RemovedTextAnalyzer removedTextAnalyzer,
    AtomicLong preparedBytes) {
  /**
   * Bounds the heap of the documents that wait for the writer, which prepares later ones itself.
   */
  private static final long MAX_PREPARED_BYTES = 8 << 20;

  public WritePreparer(
      List<OpenLeaf> leaves,
      long version,
      DocumentPreparer documentPreparer,
      KeywordChurn keywordChurn,
      FeatureVersion entryVersion,
      EngineMemory memory,
      SourceLoader sourceLoader,
      RemovedTextAnalyzer removedTextAnalyzer) {
    this(
        leaves,
        version,
        documentPreparer,
        keywordChurn,
        entryVersion,
        memory,
        sourceLoader,
        removedTextAnalyzer,
        new AtomicLong());
  }

  /**
   * Releases the leaves and the prepared documents. Called once, after the last thread has
   * finished.
   */
  public void release() {
    leaves.forEach(OpenLeaf::release);
    memory.addPreparedBytes(-preparedBytes.get());
  }

  /** Returns whether {@code operation} is likely to need a document analysed. */
  public static boolean needsDocument(WriteOperation operation) {
    return operation.columnValues().isEmpty()
        && !(operation.action() instanceof WriteAction.Delete);
  }

  PreparedWrite[] prepareWrites(List<WriteOperation> operations) {
    PreparedWrite[] writes = new PreparedWrite[operations.size()];
    for (int i = 0; i < writes.length; i++) {
      writes[i] = new PreparedWrite(operations.get(i));
    }
    long[] idHashes = new long[writes.length];
    Arrays.setAll(idHashes, i -> writes[i].key.hash());
    // Normally these reads have run since the entry was appended, but not in a replay.
    sourceLoader
        .findUncached(
            batch ->
                leaves.forEach(
                    leaf ->
                        leaf.addReads(
                            batch, idHashes, version, i -> readsSource(operations.get(i)))))
        .readRanges();
    locateWrites(writes, idHashes);
    long sum = 0;
    for (PreparedWrite write : writes) {
      sum += touchReadDocument(write);
    }
    Prefetch.consume(sum);
    for (PreparedWrite write : writes) {
      if (write.operation.columnValues().isEmpty()
          && preparedBytes.get() < MAX_PREPARED_BYTES
          && memory.hasRoomForPreparedDocuments()) {
        prepareDocuments(write);
      }
    }
    return writes;
  }

  private boolean readsSource(WriteOperation operation) {
    return operation.patchesSource()
        || (operation.action() instanceof WriteAction.Index
            && entryVersion.isAtLeast(FeatureVersion.V6))
        || (removedTextAnalyzer.hasCountedFields() && operation.columnValues().isEmpty());
  }

  /**
   * Visits the newest leaf, which has the ids that change most; then the largest; then the others
   * from the newest on, which spares reading the dead documents of an id in older ones.
   */
  private void locateWrites(PreparedWrite[] writes, long[] idHashes) {
    PreparedWrite[] pending = writes.clone();
    int pendingCount = writes.length;
    for (int step = 0; step < leaves.size() && pendingCount > 0; step++) {
      OpenLeaf leaf = step == 1 ? leaves.getFirst() : leaves.get(leaves.size() - Math.max(1, step));
      int[] candidates = new int[pendingCount];
      leaf.getContent().guessDocuments(idHashes, candidates);
      touchCandidates(leaf, candidates);
      pendingCount = 0;
      for (int i = 0; i < candidates.length; i++) {
        if (candidates[i] == LeafContent.NOT_FOUND || !tryLocate(pending[i], leaf, candidates[i])) {
          pending[pendingCount] = pending[i];
          idHashes[pendingCount++] = idHashes[i];
        }
      }
    }
  }

  private static void touchCandidates(OpenLeaf leaf, int[] candidates) {
    long sum = 0;
    for (int candidate : candidates) {
      if (candidate != LeafContent.NOT_FOUND) {
        sum +=
            leaf.getContent().touchDocument(candidate)
                + leaf.getColumns().getLiveDocuments().touch(candidate);
      }
    }
    Prefetch.consume(sum);
  }

  private static boolean tryLocate(PreparedWrite write, OpenLeaf leaf, int candidate) {
    boolean isCandidateRight =
        leaf.getColumns().getLiveDocuments().contains(candidate, LATEST)
            && Arrays.equals(leaf.getContent().getId(candidate), write.key.id());
    CurrentDocument found =
        isCandidateRight
            ? new CurrentDocument(leaf, candidate)
            : leaf.findCurrent(write.key, _ -> true);
    if (found != null) {
      write.located = found;
      write.locatedPartitionOrdinal = found.getPartitionOrdinal();
    }
    return found != null;
  }

  private long touchReadDocument(PreparedWrite write) {
    CurrentDocument located = write.located;
    if (located == null || !readsSource(write.operation)) {
      return 0;
    }
    return located.leaf().getContent().touchSourceRecord(located.document())
        + located.leaf().getColumns().touchLiteralFormats(located.document())
        + located.leaf().getColumns().touchRevision(located.document());
  }

  /**
   * Leaves a large or invalid document to the writer, which knows the budget, and whether a
   * conflict is reported first.
   */
  private void prepareDocuments(PreparedWrite write) {
    try {
      switch (write.operation.action()) {
        case WriteAction.Update update -> preparePatch(write, update.patch());
        case WriteAction.Index index -> prepareReplacement(write, index.source());
        case WriteAction.Create create ->
            prepareDocument(write, create.source(), /* oldSource= */ null);
        case WriteAction.Delete _ ->
            prepareRemovedText(write, /* oldSource= */ null, /* replacement= */ null);
        case WriteAction.ScriptedUpdate _ -> {}
      }
    } catch (KavraException _) {
      // The writer meets the same error.
    }
  }

  /** Does nothing if the patch changes nothing, or an earlier write has changed the document. */
  private void preparePatch(PreparedWrite write, byte[] patch) {
    StoredSource oldSource = readLocatedSource(write);
    if (oldSource == null) {
      return;
    }
    SourceMerger.Result merged =
        SourceMerger.merge(oldSource.getJson(), patch, _ -> true, entryVersion);
    if (merged.isChanged() && !tryPlanUpdate(write, oldSource, merged.json(), merged.prefixEnd())) {
      prepareDocument(write, merged.json(), oldSource.getJson());
    }
  }

  private void prepareReplacement(PreparedWrite write, byte[] source) {
    CurrentDocument located = write.located;
    StoredSource oldSource =
        located != null && InPlacePlanner.mayReplaceSource(located, source.length, entryVersion)
            ? readLocatedSource(write)
            : null;
    if (oldSource == null || !tryPlanUpdate(write, oldSource, source, JsonDifference.NO_PREFIX)) {
      prepareDocument(write, source, oldSource == null ? null : oldSource.getJson());
    }
  }

  /** Returns null if the document is large or not live, or an earlier write has changed it. */
  private @Nullable StoredSource readLocatedSource(PreparedWrite write) {
    CurrentDocument located = write.located;
    if (located == null || !isSmallAndLive(located)) {
      return null;
    }
    LeafColumns columns = located.leaf().getColumns();
    write.patchedSequenceNumber = columns.getSequenceNumber(located.document(), version);
    return write.patchedSequenceNumber == columns.getSequenceNumber(located.document(), LATEST)
        ? located.openSource(documentPreparer.getMapping(), version)
        : null;
  }

  /** Compares the two versions, and returns whether the writer is likely to update in place. */
  private boolean tryPlanUpdate(
      PreparedWrite write, StoredSource oldSource, byte[] newSource, int prefixEnd) {
    InPlaceUpdate update =
        documentPreparer
            .getInPlacePlanner()
            .planUpdate(
                requireNonNull(write.located),
                version,
                oldSource,
                newSource,
                prefixEnd,
                /* isWellFormed= */ write.operation.action() instanceof WriteAction.Update,
                entryVersion);
    write.inPlaceUpdate = update;
    write.isPlanned = true;
    return update != null
        && update.areKeywordsAdmitted(
            documentPreparer.getMapping(), (ordinal, _) -> keywordChurn.isActive(ordinal));
  }

  private void prepareDocument(PreparedWrite write, byte[] json, byte @Nullable [] oldSource) {
    if (documentPreparer.getMemory().isLarge(json.length)) {
      return;
    }
    documentPreparer
        .getMemory()
        .runWithMemory(
            json.length,
            () -> {
              ParsedDocument parsed =
                  DocumentParser.parseLogged(documentPreparer.getMapping(), json, entryVersion);
              PreparedDocument document =
                  parsed.dynamicUpdate() == null
                      ? documentPreparer.prepareOrdinary(parsed, entryVersion)
                      : null;
              write.document = document;
              addPreparedBytes(document == null ? MAX_PREPARED_BYTES : document.getIndexingBytes());
              if (document != null) {
                prepareRemovedText(
                    write,
                    oldSource,
                    new RemovedTextAnalyzer.Replacement(parsed, document.tokens()));
              }
            });
  }

  /** No failure may reach the write, whose outcome must not depend on this replica's searches. */
  private void prepareRemovedText(
      PreparedWrite write,
      byte @Nullable [] oldSource,
      RemovedTextAnalyzer.@Nullable Replacement replacement) {
    CurrentDocument located = write.located;
    if (located == null || !removedTextAnalyzer.hasCountedFields()) {
      return;
    }
    try {
      if (isSmallAndLive(located)) {
        byte[] source =
            oldSource != null && documentPreparer.getMapping().getVectorFields().isEmpty()
                ? oldSource
                : located.readSourceWithoutVectors(documentPreparer.getMapping(), version);
        RemovedText removedText = removedTextAnalyzer.analyzeSource(located, source, replacement);
        write.removedText = removedText;
        addPreparedBytes(removedText == null ? 0 : removedText.tokens().getIndexingBytes());
      }
    } catch (RuntimeException _) {
      // CountUpdater meets the same error, and discards the counts.
    }
  }

  private boolean isSmallAndLive(CurrentDocument document) {
    return document.getSourceRecordLength() <= BudgetMeter.MAX_SMALL_SOURCE_BYTES
        && document.leaf().getColumns().getStatus(document.document(), version)
            == DocumentStatus.LIVE;
  }

  private void addPreparedBytes(long byteCount) {
    preparedBytes.addAndGet(byteCount);
    memory.addPreparedBytes(byteCount);
  }
}
