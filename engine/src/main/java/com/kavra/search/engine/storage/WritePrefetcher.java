package com.kavra.search.engine.storage;

import static com.kavra.search.engine.column.VersionedArray.LATEST;

import com.kavra.search.engine.ColumnValue;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.column.MutableColumn;
import com.kavra.search.engine.column.VersionedBits;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.Prefetch;
import com.kavra.search.model.DocumentIds;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Loads into the processor's cache what a batch of writes is about to read. An update is a chain of
 * dependent misses (id table, row, columns), so each link is loaded for the whole batch before the
 * next. It changes nothing, and a wrong guess costs only time. Runs on the writer thread.
 */
final class WritePrefetcher {
  private record Candidate(OpenLeaf leaf, int document, WriteOperation operation) {}

  private final List<Candidate> candidates = new ArrayList<>();

  /** The first {@link #pendingCount} of these have no candidate yet. */
  private final WriteOperation[] operations;

  private final long[] idHashes;
  private int pendingCount;

  private WritePrefetcher(List<WriteOperation> batch) {
    operations = batch.toArray(WriteOperation[]::new);
    pendingCount = operations.length;
    idHashes = new long[pendingCount];
    Arrays.setAll(idHashes, i -> DocumentIds.computeHash(operations[i].id()));
  }

  /** Prefetches, and puts the leaf that probably holds each id into {@code leavesByIdHash}. */
  static void prefetch(
      List<OpenLeaf> leaves, List<WriteOperation> batch, Long2ObjectMap<OpenLeaf> leavesByIdHash) {
    WritePrefetcher prefetcher = new WritePrefetcher(batch);
    // Largest first, so that few ids are left to probe the other leaves with.
    for (int i = 0; i < leaves.size() && prefetcher.pendingCount > 0; i++) {
      prefetcher.findCandidates(leaves.get(i), leavesByIdHash);
    }
    prefetcher.touchCandidates();
  }

  /** An id that changes often has a dead document in most leaves, so only live ones count. */
  private void findCandidates(OpenLeaf leaf, Long2ObjectMap<OpenLeaf> leavesByIdHash) {
    int[] documents = new int[pendingCount];
    leaf.getContent().guessDocuments(idHashes, documents);
    VersionedBits liveDocuments = leaf.getColumns().getLiveDocuments();
    long sum = 0;
    for (int document : documents) {
      sum += liveDocuments.touch(Math.max(0, document));
    }
    Prefetch.consume(sum);
    pendingCount = 0;
    for (int i = 0; i < documents.length; i++) {
      if (documents[i] != LeafContent.NOT_FOUND && liveDocuments.contains(documents[i], LATEST)) {
        candidates.add(new Candidate(leaf, documents[i], operations[i]));
        leavesByIdHash.put(idHashes[i], leaf);
      } else {
        operations[pendingCount] = operations[i];
        idHashes[pendingCount++] = idHashes[i];
      }
    }
  }

  private void touchCandidates() {
    long sum = 0;
    for (Candidate candidate : candidates) {
      sum += candidate.leaf.getContent().getPartitionOrdinal(candidate.document);
    }
    for (Candidate candidate : candidates) {
      sum += candidate.leaf.getColumns().touchRevision(candidate.document);
    }
    for (Candidate candidate : candidates) {
      sum += touchValues(candidate);
    }
    Prefetch.consume(sum);
  }

  private static long touchValues(Candidate candidate) {
    long sum = 0;
    for (ColumnValue value : candidate.operation.columnValues()) {
      MutableColumn column = candidate.leaf.getColumns().getColumn(value.fieldOrdinal());
      sum += column == null ? 0 : column.touch(candidate.document);
    }
    if (candidate.operation.columnValues().isEmpty()) {
      sum += candidate.leaf.getContent().touchSourceRecord(candidate.document);
      sum += candidate.leaf.getColumns().touchLiteralFormats(candidate.document);
    }
    return sum;
  }
}
