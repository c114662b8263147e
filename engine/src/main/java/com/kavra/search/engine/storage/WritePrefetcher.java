package com.kavra.search.engine.storage;

import com.kavra.search.engine.ColumnValue;
import com.kavra.search.engine.FieldLengths;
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
    List<Candidate> candidates = new ArrayList<>();
    int[] documents = new int[idHashes.length];
    for (OpenLeaf leaf : leaves) {
      leaf.getContent().guessDocuments(idHashes, documents);
      for (int i = 0; i < documents.length; i++) {
        if (documents[i] != LeafContent.NOT_FOUND) {
          candidates.add(new Candidate(leaf, documents[i], operations.get(i)));
        }
      }
    }
    long sum = 0;
    for (Candidate candidate : candidates) {
      sum += candidate.leaf.getContent().getPartitionOrdinal(candidate.document);
    }
    for (Candidate candidate : candidates) {
      sum += candidate.leaf.getColumns().touchStatusAndRevision(candidate.document);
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
      LeafContent content = candidate.leaf.getContent();
      sum += content.touchSourceRecord(candidate.document);
      for (int fieldOrdinal : content.getInvertedFields()) {
        FieldLengths lengths = content.getFieldLengths(fieldOrdinal);
        sum += lengths == null ? 0 : lengths.get(candidate.document);
      }
    }
    return sum;
  }
}
