package com.kavra.search.engine.search.neighbor;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ParentMatcher;
import com.kavra.search.engine.search.match.StepCursor;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.vector.CellIndex;
import com.kavra.search.engine.vector.CellRanking;
import com.kavra.search.engine.vector.DecodedRow;
import com.kavra.search.engine.vector.FieldVectors;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.engine.vector.ScoredList;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a {@link NeighborSearch} in one leaf that has vectors. Confined to that search. */
final class NeighborLeaf {
  /**
   * The cost of reading the cells of a match, and of comparing the share of them that is needed.
   */
  private static final float MATCH_NANOS = 25;

  /** The cost of listing an entry and probing the filter with it. Under a rare filter most are. */
  private static final float FILTERED_ENTRY_NANOS = 6;

  /**
   * A search reads about this many entries that pass its filter, beside those for each neighbor.
   */
  private static final int MIN_PASSING_ENTRY_COUNT = 600;

  /** The filter is sampled once it passes this many times fewer rows than its estimate says. */
  private static final int MAX_DENSITY_ERROR = 3;

  private static final int DENSITY_SAMPLE_COUNT = 256;

  private final Leaf leaf;
  private final FieldVectors vectors;
  private final DecodedRow query;
  private final Matcher documents;
  private final Matcher elements;
  private final ElementJoin join;
  private final byte[] row;
  private final int rowLimit;

  /** What the search adds to the numbers of this leaf's documents. */
  private final int documentBase;

  private final @Nullable CellIndex cells;

  /** The rows before this one, the first of a document, have their cells. */
  private final int indexedRowLimit;

  private final ScoredList probedRows = new ScoredList();
  private float enumerationNanos = Float.NaN;
  private double density;
  private boolean isDensitySampled;
  private boolean hasExactCaps = true;

  // The probed rows that were tested against the filter, and those that passed.
  private int testedCount;
  private int passedCount;

  /**
   * Creates the leaf.
   *
   * @param binder binds the filter for the leaf's documents
   * @param visibleDocuments the live documents of the searched partitions
   */
  NeighborLeaf(
      NeighborQuery definition,
      DecodedRow query,
      FieldVectors vectors,
      LeafBinder binder,
      Matcher visibleDocuments,
      int documentBase) {
    this.query = query;
    this.vectors = vectors;
    this.documentBase = documentBase;
    leaf = binder.getContext().getLeaf();
    LeafBinder levelBinder = binder.openLevel(leaf.getLevels().getLevel(definition.field()));
    join = levelBinder.joinFrom(binder);
    elements = levelBinder.bindMatcher(definition.filter().elements());
    documents =
        Conjunction.intersect(
            visibleDocuments,
            binder.bindMatcher(definition.filter().documents()),
            elements == Matcher.ALL ? elements : ParentMatcher.matchParents(elements, join));
    density = Math.max(documents.getDensity(), 1e-6);
    row = new byte[vectors.getFormat().getRowBytes()];
    rowLimit = vectors.getFirstRow(leaf.getMaxDocument());
    cells = definition.codebook() == null ? null : vectors.findCells(definition.codebook());
    if (cells != null) {
      cells.assignPendingRows(rowLimit);
    }
    int indexedCount = cells == null ? 0 : cells.getRowCount();
    indexedRowLimit =
        indexedCount >= rowLimit
            ? rowLimit
            : vectors.getFirstRow(vectors.getDocument(indexedCount));
  }

  int getDocumentBase() {
    return documentBase;
  }

  boolean hasMatches() {
    return documents != Matcher.NONE && rowLimit > 0;
  }

  /** Returns whether this leaf has added only candidates whose score is the cap of an entry. */
  boolean hasExactCaps() {
    return hasExactCaps;
  }

  boolean hasIndexedRows() {
    return indexedRowLimit > 0;
  }

  /**
   * Returns whether listing the filter's matches is likely to cost less than probing cells.
   *
   * @param cellShare the share of all cells that the search will have probed after its next round
   * @param rowShare this leaf's share of the searched rows
   */
  boolean prefersEnumeration(double cellShare, double rowShare, int limit) {
    if (!isDensitySampled && MAX_DENSITY_ERROR * (passedCount + 2.0) < testedCount * density) {
      isDensitySampled = true;
      density = Math.min(density, sampleDensity());
      enumerationNanos = Float.NaN;
    }
    if (Float.isNaN(enumerationNanos)) {
      float matchNanos =
          (float) (MATCH_NANOS * density / Math.max(documents.getDensity(), density));
      enumerationNanos = new StepCursor(leaf.getMaxDocument()).estimateNanos(documents, matchNanos);
    }
    double entryCount =
        Math.max(
            2 * cellShare * indexedRowLimit,
            rowShare * (MIN_PASSING_ENTRY_COUNT + 8.0 * limit) / density);
    return enumerationNanos
        < entryCount
            * (requireNonNull(cells).getProbeNanos() + FILTERED_ENTRY_NANOS * (1 - density));
  }

  int getRowCount() {
    return rowLimit;
  }

  /**
   * Adds the matches that have an entry in {@code probes} whose cap may reach {@code threshold}.
   */
  void collectProbed(
      CellRanking ranking, List<CellRanking.Probe> probes, float threshold, ScoredList candidates) {
    probedRows.truncate(0);
    requireNonNull(cells).collectRows(ranking, probes, threshold, indexedRowLimit, probedRows);
    Scratch scratch = Scratch.getForThread();
    int[] batch = scratch.borrowInts();
    int[] matchIndexes = scratch.borrowInts();
    for (int start = 0; start < probedRows.getSize(); start += batch.length) {
      CurrentTask.pollPreemption();
      int count = Math.min(batch.length, probedRows.getSize() - start);
      for (int i = 0; i < count; i++) {
        batch[i] = vectors.getDocument(probedRows.getNumber(start + i));
      }
      int matchCount = documents.findMatches(batch, count, matchIndexes, scratch);
      testedCount += count;
      passedCount += matchCount;
      for (int i = matchCount - 1; i >= 0; i--) {
        candidates.add(
            probedRows.getScore(start + matchIndexes[i]), documentBase + batch[matchIndexes[i]]);
      }
    }
    scratch.release(matchIndexes);
    scratch.release(batch);
  }

  /**
   * Adds the matches whose rows have cells, with the most that their caps can be.
   *
   * @param stepListener runs after each part, and may consume the candidates
   */
  void collectMatches(
      CellRanking ranking, float threshold, ScoredList candidates, Runnable stepListener) {
    CellIndex index = requireNonNull(cells);
    scanMatches(
        0,
        (batch, count) -> {
          long sum = 0;
          for (int i = 0; i < count; i++) {
            sum += index.touchCells(Math.min(indexedRowLimit - 1, vectors.getFirstRow(batch[i])));
          }
          Prefetch.consume(sum);
          for (int i = 0; i < count; i++) {
            int end = Math.min(indexedRowLimit, vectors.getFirstRow(batch[i] + 1));
            for (int next = vectors.getFirstRow(batch[i]); next < end; next++) {
              float maxCap = ranking.computeMaxCap(index.getCells(next));
              if (maxCap >= threshold) {
                candidates.add(maxCap, documentBase + batch[i]);
              }
            }
          }
        },
        stepListener);
  }

  /** Like {@link #collectMatches}, for the matches whose rows have no cells. */
  void collectUnindexed(ScoredList candidates, Runnable stepListener) {
    if (indexedRowLimit == rowLimit) {
      return;
    }
    int firstDocument = vectors.getDocument(indexedRowLimit);
    scanMatches(
        firstDocument,
        (batch, count) -> {
          for (int i = 0; i < count; i++) {
            if (batch[i] >= firstDocument && vectors.hasRow(batch[i])) {
              candidates.add(Float.POSITIVE_INFINITY, documentBase + batch[i]);
            }
          }
        },
        stepListener);
  }

  long touchDocument(int document) {
    return vectors.touchRow(vectors.getFirstRow(document));
  }

  /**
   * Returns the highest similarity among the rows of {@code document} that pass the filter, or NaN.
   */
  float computeSimilarity(int document) {
    float highest = Float.NaN;
    for (int next = vectors.getFirstRow(document), end = vectors.getFirstRow(document + 1);
        next < end;
        next++) {
      if (tryReadMatch(next, document)) {
        float similarity = query.computeSimilarity(row);
        highest = highest >= similarity ? highest : similarity;
      }
    }
    return highest;
  }

  /** Returns the lower of {@code similarity} and the highest cap of any row of {@code document}. */
  float computeRank(int document, float similarity, CellRanking ranking) {
    float cap = Float.NEGATIVE_INFINITY;
    for (int next = vectors.getFirstRow(document), end = vectors.getFirstRow(document + 1);
        next < end && cap < similarity;
        next++) {
      CurrentTask.pollPreemption();
      vectors.readRow(next, document, row);
      long pair =
          cells != null && next < indexedRowLimit ? cells.getCells(next) : ranking.assignCells(row);
      cap = Math.max(cap, ranking.computeCap(row, pair, similarity));
    }
    return Math.min(similarity, cap) + 0f;
  }

  long getIdHash(int document) {
    return leaf.getTieKey(document);
  }

  String getId(int document) {
    return leaf.getId(document);
  }

  Neighbor createNeighbor(int document, float rank, boolean expandsElements) {
    RowFormat format = vectors.getFormat();
    List<Neighbor.Match> matches = new ArrayList<>(1);
    float highest = Float.NEGATIVE_INFINITY;
    for (int next = vectors.getFirstRow(document), end = vectors.getFirstRow(document + 1);
        next < end;
        next++) {
      if (tryReadMatch(next, document)) {
        float similarity = query.computeSimilarity(row);
        if (!expandsElements && similarity > highest) {
          highest = similarity;
          matches.clear();
        }
        if (expandsElements || matches.isEmpty()) {
          matches.add(new Neighbor.Match(format.getElement(row), format.getChecksum(row)));
        }
      }
    }
    return new Neighbor(
        leaf.getId(document),
        leaf.getTieKey(document),
        leaf.getPartitionOrdinal(document),
        rank,
        matches);
  }

  /** Reads a row into {@link #row}, and returns whether its element passes the filter. */
  private boolean tryReadMatch(int rowNumber, int document) {
    CurrentTask.pollPreemption();
    vectors.readRow(rowNumber, document, row);
    if (elements == Matcher.ALL) {
      return true;
    }
    Scratch scratch = Scratch.getForThread();
    int[] batch = scratch.borrowInts();
    batch[0] = join.getStart(document) + vectors.getFormat().getElement(row);
    boolean isMatch = elements.retain(batch, 1, scratch) == 1;
    scratch.release(batch);
    return isMatch;
  }

  /** Corrects the guess of a matcher without an index, as in a buffer chunk. */
  private double sampleDensity() {
    Scratch scratch = Scratch.getForThread();
    int[] batch = scratch.borrowInts();
    int count = Math.min(Math.min(DENSITY_SAMPLE_COUNT, batch.length), leaf.getMaxDocument());
    for (int i = 0; i < count; i++) {
      batch[i] = (int) ((long) i * leaf.getMaxDocument() / count);
    }
    int[] matchIndexes = scratch.borrowInts();
    int matchCount = documents.findMatches(batch, count, matchIndexes, scratch);
    scratch.release(matchIndexes);
    scratch.release(batch);
    return (matchCount + 0.5) / count;
  }

  private void scanMatches(int firstDocument, BatchConsumer consumer, Runnable stepListener) {
    hasExactCaps = false;
    StepCursor cursor =
        new StepCursor(leaf.getMaxDocument(), BlockSet.ALL, BlockSet.getBlock(firstDocument));
    while (cursor.hasMore()) {
      CurrentTask.pollPreemption();
      documents.scan(cursor.takeStep(documents, MATCH_NANOS), Scratch.getForThread(), consumer);
      stepListener.run();
    }
  }
}
