package com.kavra.search.simulation.engine;

import com.google.common.collect.Range;
import com.google.common.primitives.Floats;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.search.neighbor.NeighborQuery;
import com.kavra.search.engine.search.neighbor.VectorSample;
import com.kavra.search.engine.vector.CellRanking;
import com.kavra.search.engine.vector.DecodedRow;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.model.vector.SpaceType;
import com.kavra.search.model.vector.VectorSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * The vectors of a {@link MemorySnapshot}. Every document has one, which follows from its value.
 * The neighbors are ranked by the definition, so they depend on the codebook as those of a real
 * engine do.
 */
public final class MemoryVectors {
  public static final VectorSpace SPACE = new VectorSpace(8, SpaceType.COSINESIMIL);

  private static final RowFormat FORMAT = new RowFormat(SPACE);

  private MemoryVectors() {}

  /** Returns the vector of the documents with {@code value}. */
  public static float[] createVector(long value) {
    return Floats.toArray(
        new SplittableRandom(value).doubles(SPACE.dimension(), -1, 1).boxed().toList());
  }

  static List<Neighbor> findNeighbors(
      NeighborQuery query, MemorySnapshot snapshot, Predicate<PartitionId> partitions) {
    DecodedRow vector = new DecodedRow(FORMAT).setRow(query.row(), 0);
    CellRanking ranking =
        query.codebook() == null ? null : new CellRanking(query.codebook(), vector);
    List<Neighbor> neighbors = new ArrayList<>();
    for (MemoryPartition partition : snapshot.getPartitions()) {
      for (DocumentState document :
          snapshot.getLiveDocuments(partitions.and(partition.id()::equals))) {
        byte[] row = encodeRow(document);
        float similarity = vector.computeSimilarity(row);
        float rank =
            ranking == null
                ? similarity
                : Math.min(
                    similarity, ranking.computeCap(row, ranking.assignCells(row), similarity));
        neighbors.add(
            new Neighbor(
                document.id(),
                DocumentIds.computeHash(document.id()),
                partition.id().toOrdinal(),
                rank,
                List.of(new Neighbor.Match(0, FORMAT.getChecksum(row)))));
      }
    }
    return neighbors.stream()
        .filter(neighbor -> neighbor.rank() >= query.minRank())
        .sorted(Neighbor.ORDER)
        .limit(query.limit())
        .toList();
  }

  static VectorSample readSample(
      VectorSample.Selection selection,
      MemorySnapshot snapshot,
      Predicate<PartitionId> partitions) {
    List<DocumentState> documents = snapshot.getLiveDocuments(partitions);
    Range<Long> hashes = Range.closed(selection.minHash(), selection.maxHash());
    return new VectorSample(
        documents.size(),
        documents.stream()
            .filter(document -> hashes.contains(DocumentIds.computeHash(document.id())))
            .limit(selection.maxRowCount())
            .map(MemoryVectors::encodeRow)
            .toList());
  }

  /**
   * Returns whether {@code query} matches {@code document}. Only a resolved {@code knn} query
   * excludes any.
   */
  static boolean matches(SearchQuery query, DocumentState document) {
    return !(query instanceof SearchQuery.Neighbors resolved)
        || resolved.neighbors().stream().anyMatch(neighbor -> neighbor.id().equals(document.id()));
  }

  /** Throws like a real engine if a selected neighbor in {@code partitions} is no longer live. */
  static void checkNeighbors(
      SearchQuery query, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    if (!(query instanceof SearchQuery.Neighbors resolved)) {
      return;
    }
    MemorySnapshot memory = (MemorySnapshot) snapshot;
    for (Neighbor neighbor : resolved.neighbors()) {
      PartitionId partition = PartitionId.fromOrdinal(neighbor.partitionOrdinal());
      if (partitions.test(partition)
          && memory.getPartitions().stream().anyMatch(held -> held.id().equals(partition))
          && memory.getLiveDocuments(partition::equals).stream()
              .noneMatch(document -> document.id().equals(neighbor.id()))) {
        throw ErrorType.VERSION_CONFLICT.createException(
            "neighbor [%s] was deleted", neighbor.id());
      }
    }
  }

  private static byte[] encodeRow(DocumentState document) {
    return FORMAT.encodeRow(createVector(Listing.readValue(document.source())), 0);
  }
}
