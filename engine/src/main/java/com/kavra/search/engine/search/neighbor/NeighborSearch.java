package com.kavra.search.engine.search.neighbor;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.vector.CellRanking;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.engine.vector.DecodedRow;
import com.kavra.search.engine.vector.FieldVectors;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.engine.vector.ScoredList;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents of a snapshot with the best ranks, which {@link CellRanking} defines. It
 * probes cells in rounds of doubling size, until no further cell can reach the last neighbor. In a
 * leaf where the filter is rare it lists the matches instead. Neither choice changes the result.
 * Used once, by a task that may be preempted.
 */
public final class NeighborSearch {
  private static final int FIRST_PROBE_COUNT = 2;

  /** Bounds the candidates of a round, by the entries that it reads. */
  private static final int MAX_ROUND_ENTRY_COUNT = 1 << 16;

  /** The candidates that are compared before the threshold is applied to the others again. */
  private static final int MIN_BATCH_SIZE = 24;

  private static final int PREFETCH_COUNT = 12;
  private static final int CANDIDATE_BYTES = 48;

  /** The selection of cells while it grows, if a search takes all of them. */
  private static final int CELL_BYTES = 24;

  /** An entry of an open hash set while the set grows. */
  private static final int VISITED_BYTES = 16;

  private static final Comparator<Ranked> WORST_FIRST =
      (left, right) -> {
        int order = Float.compare(left.rank, right.rank);
        order = order != 0 ? order : Long.compare(right.idHash, left.idHash);
        return order != 0
            ? order
            : right.leaf.getId(right.document).compareTo(left.leaf.getId(left.document));
      };

  private record Ranked(float rank, long idHash, NeighborLeaf leaf, int document) {}

  private final NeighborQuery definition;
  private final DecodedRow query;
  private final List<NeighborLeaf> leaves = new ArrayList<>();
  private final PriorityQueue<Ranked> best = new PriorityQueue<>(WORST_FIRST);

  /**
   * Matches that were not compared yet, with the most that they can rank by the entry that found
   * them.
   */
  private final ScoredList candidates = new ScoredList();

  /**
   * The matches of one batch that reach the threshold, with their similarities. The number of one
   * whose rank is known to be its similarity is complemented.
   */
  private final ScoredList similar = new ScoredList();

  /** The compared documents that have cells. Each has at least two entries. */
  private final IntOpenHashSet visited = new IntOpenHashSet(256);

  private @Nullable CellRanking ranking;
  private float threshold;
  private int documentLimit;
  private long rowCount;
  private long reservedBytes;

  public NeighborSearch(NeighborQuery definition) {
    this.definition = definition;
    query =
        new DecodedRow(new RowFormat(definition.field().getVectorSpace()))
            .setRow(definition.row(), 0);
    threshold = definition.minRank();
  }

  /** Adds the leaf of {@code binder}, whose context is never suspended. */
  public void addLeaf(LeafBinder binder, Matcher visibleDocuments) {
    Leaf source = binder.getContext().getLeaf();
    FieldVectors vectors = source.findVectors(definition.field());
    if (vectors != null && visibleDocuments != Matcher.NONE) {
      NeighborLeaf leaf =
          new NeighborLeaf(definition, query, vectors, binder, visibleDocuments, documentLimit);
      if (leaf.hasMatches()) {
        leaves.add(leaf);
        documentLimit = Math.addExact(documentLimit, source.getMaxDocument());
        rowCount += leaf.getRowCount();
      }
    }
  }

  /** Returns the neighbors in {@link Neighbor#ORDER}. */
  public List<Neighbor> findNeighbors() {
    Codebook codebook = definition.codebook();
    if (codebook != null && !leaves.isEmpty()) {
      CurrentTask.reserveMemory((long) codebook.getCellCount() * CELL_BYTES);
      ranking = new CellRanking(codebook, query, definition.route());
      searchCells(ranking);
    }
    for (NeighborLeaf leaf : leaves) {
      leaf.collectUnindexed(candidates, () -> compareBatch(0, /* skipsVisited= */ false));
    }
    List<Neighbor> neighbors = new ArrayList<>(best.size());
    while (!best.isEmpty()) {
      Ranked ranked = best.remove();
      neighbors.add(
          ranked.leaf.createNeighbor(ranked.document, ranked.rank, definition.expandsElements()));
      CurrentTask.reserveMemory(neighbors.getLast().estimateMemoryBytes());
    }
    CurrentTask.releaseMemory(reservedBytes);
    return neighbors.reversed();
  }

  private void searchCells(CellRanking cells) {
    int cellCount = cells.getCodebook().getCellCount();
    int maxProbeCount =
        Math.clamp((long) MAX_ROUND_ENTRY_COUNT * cellCount / (2 * rowCount), 1, cellCount);
    List<NeighborLeaf> probed = new ArrayList<>(leaves);
    probed.removeIf(leaf -> !leaf.hasIndexedRows());
    for (int probeCount = FIRST_PROBE_COUNT;
        !cells.isExhausted(threshold);
        probeCount = Math.min(2 * probeCount, maxProbeCount)) {
      double cellShare = (double) (cells.getTakenCount() + probeCount) / cellCount;
      for (Iterator<NeighborLeaf> iterator = probed.iterator(); iterator.hasNext(); ) {
        NeighborLeaf leaf = iterator.next();
        if (leaf.prefersEnumeration(
            cellShare, (double) leaf.getRowCount() / (double) rowCount, definition.limit())) {
          leaf.collectMatches(cells, threshold, candidates, this::limitCandidates);
          iterator.remove();
        }
      }
      if (probed.isEmpty()) {
        break;
      }
      List<CellRanking.Probe> probes = cells.takeProbes(probeCount, threshold);
      for (NeighborLeaf leaf : probed) {
        leaf.collectProbed(cells, probes, threshold, candidates);
      }
      compareCandidates();
    }
    compareCandidates();
  }

  private void limitCandidates() {
    if (candidates.getSize() > MAX_ROUND_ENTRY_COUNT) {
      compareCandidates();
    }
  }

  /** Compares the best candidates first, so that the threshold removes most of the others. */
  private void compareCandidates() {
    long requiredBytes =
        (long) CANDIDATE_BYTES * (candidates.getSize() + best.size())
            + (long) VISITED_BYTES * visited.size();
    if (requiredBytes > reservedBytes) {
      CurrentTask.reserveMemory(requiredBytes - reservedBytes);
      reservedBytes = requiredBytes;
    }
    candidates.retainAtLeast(threshold);
    for (int batchSize = Math.max(MIN_BATCH_SIZE, definition.limit() - best.size());
        candidates.getSize() > 0;
        batchSize *= 2) {
      compareBatch(candidates.moveBestToEnd(batchSize), /* skipsVisited= */ true);
      candidates.retainAtLeast(threshold);
    }
  }

  /**
   * Removes the candidates from {@code start} on, and keeps those of them that rank among the best.
   */
  private void compareBatch(int start, boolean skipsVisited) {
    int[] numbers = new int[PREFETCH_COUNT];
    float[] caps = new float[PREFETCH_COUNT];
    for (int index = start; index < candidates.getSize(); ) {
      int count = 0;
      for (; count < PREFETCH_COUNT && index < candidates.getSize(); index++) {
        numbers[count] = candidates.getNumber(index);
        caps[count] = candidates.getScore(index);
        count += !skipsVisited || visited.add(numbers[count]) ? 1 : 0;
      }
      compareDocuments(numbers, caps, count);
    }
    candidates.truncate(start);
    similar.sortFrom(0);
    for (int i = similar.getSize() - 1; i >= 0 && similar.getScore(i) >= threshold; i--) {
      int number = similar.getNumber(i);
      rankDocument(Math.max(number, ~number), similar.getScore(i), /* mayBeCapped= */ number >= 0);
    }
    similar.truncate(0);
  }

  private void compareDocuments(int[] numbers, float[] caps, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      NeighborLeaf leaf = findLeaf(numbers[i]);
      sum += leaf.touchDocument(numbers[i] - leaf.getDocumentBase());
    }
    Prefetch.consume(sum);

    for (int i = 0; i < count; i++) {
      NeighborLeaf leaf = findLeaf(numbers[i]);
      float similarity = leaf.computeSimilarity(numbers[i] - leaf.getDocumentBase());
      if (similarity >= threshold) {
        similar.add(
            similarity, leaf.hasExactCaps() && caps[i] >= similarity ? ~numbers[i] : numbers[i]);
      }
    }
  }

  private void rankDocument(int number, float similarity, boolean mayBeCapped) {
    NeighborLeaf leaf = findLeaf(number);
    int document = number - leaf.getDocumentBase();
    Ranked ranked = new Ranked(similarity, leaf.getIdHash(document), leaf, document);
    if (mayBeCapped && ranking != null && isCompetitive(ranked)) {

      ranked =
          new Ranked(
              leaf.computeRank(document, similarity, ranking), ranked.idHash, leaf, document);
    }
    if (isCompetitive(ranked)) {
      if (best.size() == definition.limit()) {
        best.remove();
      }
      best.add(ranked);
      threshold = best.size() == definition.limit() ? best.element().rank : threshold;
    }
  }

  private boolean isCompetitive(Ranked ranked) {
    return best.size() < definition.limit()
        ? ranked.rank >= threshold
        : WORST_FIRST.compare(ranked, best.element()) > 0;
  }

  private NeighborLeaf findLeaf(int number) {
    int index = 0;
    while (index + 1 < leaves.size() && leaves.get(index + 1).getDocumentBase() <= number) {
      index++;
    }
    return leaves.get(index);
  }
}
