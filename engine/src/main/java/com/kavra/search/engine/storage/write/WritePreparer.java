package com.kavra.search.engine.storage.write;

import static com.kavra.search.engine.column.VersionedArray.LATEST;

import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.source.SourceMerger;
import com.kavra.search.engine.storage.state.CurrentDocument;
import com.kavra.search.engine.storage.state.EngineMemory;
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
 * @param analyzesRemovedDocuments whether a write that removes a document reads its source
 * @param preparedBytes the indexing bytes of the documents prepared so far
 */
public record WritePreparer(
    List<OpenLeaf> leaves,
    long version,
    DocumentPreparer documentPreparer,
    FeatureVersion entryVersion,
    EngineMemory memory,
    SourceLoader sourceLoader,
    boolean analyzesRemovedDocuments,
    AtomicLong preparedBytes) {
  /**
   * Bounds the heap of the documents that wait for the writer, which prepares later ones itself.
   */
  private static final long MAX_PREPARED_BYTES = 8 << 20;

  public WritePreparer(
      List<OpenLeaf> leaves,
      long version,
      DocumentPreparer documentPreparer,
      FeatureVersion entryVersion,
      EngineMemory memory,
      SourceLoader sourceLoader,
      boolean analyzesRemovedDocuments) {
    this(
        leaves,
        version,
        documentPreparer,
        entryVersion,
        memory,
        sourceLoader,
        analyzesRemovedDocuments,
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
      sum += touchPatchedDocument(write);
    }
    Prefetch.consume(sum);
    for (PreparedWrite write : writes) {
      if (needsDocument(write.operation)
          && preparedBytes.get() < MAX_PREPARED_BYTES
          && memory.hasRoomForPreparedDocuments()) {
        write.document = tryPrepareDocument(write);
      }
    }
    return writes;
  }

  private boolean readsSource(WriteOperation operation) {
    return operation.patchesSource()
        || (analyzesRemovedDocuments && operation.columnValues().isEmpty());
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

  private static long touchPatchedDocument(PreparedWrite write) {
    CurrentDocument located = write.located;
    if (located == null || !write.operation.patchesSource()) {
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
  private @Nullable PreparedDocument tryPrepareDocument(PreparedWrite write) {
    try {
      byte[] json =
          switch (write.operation.action()) {
            case WriteAction.Update update -> patchSource(write, update.patch());
            case WriteAction.Index index -> index.source();
            case WriteAction.Create create -> create.source();
            case WriteAction.Delete _, WriteAction.ScriptedUpdate _ -> null;
          };
      if (json == null || documentPreparer.getMemory().isLarge(json.length)) {
        return null;
      }
      PreparedDocument document =
          documentPreparer
              .getMemory()
              .<@Nullable PreparedDocument>callWithMemory(json.length, () -> prepareIfMapped(json));
      long addedBytes = document == null ? MAX_PREPARED_BYTES : document.getIndexingBytes();
      preparedBytes.addAndGet(addedBytes);
      memory.addPreparedBytes(addedBytes);
      return document;
    } catch (KavraException _) {
      return null;
    }
  }

  private @Nullable PreparedDocument prepareIfMapped(byte[] json) {
    ParsedDocument parsed =
        DocumentParser.parseLogged(documentPreparer.getMapping(), json, entryVersion);
    return parsed.dynamicUpdate() == null
        ? documentPreparer.prepareOrdinary(parsed, entryVersion)
        : null;
  }

  /** Returns null if the patch changes nothing, or an earlier write has changed the document. */
  private byte @Nullable [] patchSource(PreparedWrite write, byte[] patch) {
    if (write.located == null
        || write.located.getSourceRecordLength() > BudgetMeter.MAX_SMALL_SOURCE_BYTES) {
      return null;
    }
    LeafColumns columns = write.located.leaf().getColumns();
    int document = write.located.document();
    if (columns.getStatus(document, version) != DocumentStatus.LIVE) {
      return null;
    }
    write.patchedSequenceNumber = columns.getSequenceNumber(document, version);
    if (write.patchedSequenceNumber != columns.getSequenceNumber(document, LATEST)) {
      return null;
    }
    SourceMerger.Result merged =
        SourceMerger.merge(
            write.located.readSource(documentPreparer.getMapping(), version),
            patch,
            _ -> true,
            entryVersion);
    return merged.isChanged() ? merged.json() : null;
  }
}
