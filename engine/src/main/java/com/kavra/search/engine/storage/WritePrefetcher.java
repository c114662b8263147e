package com.kavra.search.engine.storage;

import static com.kavra.search.engine.column.VersionedArray.LATEST;

import com.kavra.search.engine.ColumnValue;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.column.MutableColumn;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.Prefetch;
import com.kavra.search.model.DocumentIds;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads into the processor's cache what a batch of writes is about to read. An update is a chain of
 * dependent misses (id table, row, columns), so each link is loaded for the whole batch before the
 * next. It changes nothing, and a wrong guess costs only time. Runs on the writer thread.
 */
final class WritePrefetcher {
  private record Candidate(OpenLeaf leaf, int document, WriteOperation operation) {}

  private WritePrefetcher() {}

  static void prefetch(List<OpenLeaf> leaves, List<WriteOperation> operations) {
    long[] idHashes = new long[operations.size()];
    for (int i = 0; i < idHashes.length; i++) {
      idHashes[i] = DocumentIds.computeHash(operations.get(i).id());
    }
    List<Candidate> guesses = new ArrayList<>();
    int[] documents = new int[idHashes.length];
    for (OpenLeaf leaf : leaves) {
      leaf.getContent().guessDocuments(idHashes, documents);
      for (int i = 0; i < documents.length; i++) {
        if (documents[i] != LeafContent.NOT_FOUND) {
          guesses.add(new Candidate(leaf, documents[i], operations.get(i)));
        }
      }
    }
    List<Candidate> candidates = selectLive(guesses);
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

  /** An id that changes often has a dead document in most leaves. */
  private static List<Candidate> selectLive(List<Candidate> guesses) {
    long sum = 0;
    for (Candidate guess : guesses) {
      sum += guess.leaf.getColumns().getLiveDocuments().touch(guess.document);
    }
    Prefetch.consume(sum);
    guesses.removeIf(
        guess -> !guess.leaf.getColumns().getLiveDocuments().contains(guess.document, LATEST));
    return guesses;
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
