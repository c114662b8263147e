package com.kavra.search.engine.vector;

import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.model.vector.SpaceType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells of a codebook for one query, best first.
 *
 * <p>Each cell has a <em>limit</em>: a similarity that its vectors rarely exceed. {@link
 * CellLimits} computes it from the centroid's similarity, or from that centroid's bound if that is
 * lower. Each entry has a <em>cap</em>, the lower of its own bound and the limit of its cell. A row
 * ranks by its similarity, or by the higher of its two caps if that is lower. The rank therefore
 * depends on no other row, and a search that skips the cells and entries under its threshold finds
 * exactly the best ranks, in any order of work and on any division of the rows. The constants here
 * decide answers, so they are a format. See journal/vector-search.md. Not thread-safe.
 */
public final class CellRanking {
  /** The margin of a bound. A row is demoted only if the errors of both its entries are higher. */
  private static final float ENTRY_MARGIN_DEVIATIONS = 1.7f;

  private final Codebook codebook;
  private final DecodedRow query;
  private final SpaceType space;
  private final EntryEstimator estimator;
  private final DecodedRow candidate;
  private final int[] entry;
  private final CellAssigner assigner;
  private final CellOrder order;
  private final CellLimits limits;

  public CellRanking(Codebook codebook, DecodedRow query) {
    this(codebook, query, /* route= */ null);
  }

  /** {@code route} comes from {@link #createRoute}, for the same codebook and query. */
  public CellRanking(Codebook codebook, DecodedRow query, @Nullable CellRoute route) {
    this.codebook = codebook;
    this.query = query;
    RowFormat format = codebook.getFormat();
    space = format.getSpace().type();

    candidate = new DecodedRow(format);
    entry = new int[EntryEncoder.countWords(format)];
    assigner = new CellAssigner(codebook);
    estimator = new EntryEstimator(format);
    estimator.setQuery(query, space);
    if (route == null) {
      int ownCell = assigner.findFirstCell(query);
      float[] parentCosines = assigner.copyParentCosines();
      limits = CellLimits.create(codebook, query, parentCosines);
      order = new CellOrder(codebook, query, estimator, limits, ownCell, parentCosines);
    } else {
      order = new CellOrder(codebook, query, estimator, route);
      limits = route.limits();
    }
  }

  /** Returns the first {@code cellCount} cells for the query {@code row}. */
  public static CellRoute createRoute(Codebook codebook, byte[] row, int cellCount) {
    CellRanking ranking =
        new CellRanking(codebook, new DecodedRow(codebook.getFormat()).setRow(row, 0));
    return ranking.order.createRoute(cellCount);
  }

  /** A cell that a search reads, with the cosine of its centroid to the query. */
  public record Probe(int cell, float cosine, float limit) {}

  public Codebook getCodebook() {
    return codebook;
  }

  /** Returns the number of cells that {@link #takeProbes} has passed. */
  public int getTakenCount() {
    return order.getTakenCount();
  }

  /** Returns whether no cell that was not taken has a limit that reaches {@code threshold}. */
  public boolean isExhausted(float threshold) {
    return order.getTakenCount() == codebook.getCellCount()
        || limits.toLimit(order.peekBound()) < threshold;
  }

  /**
   * Takes up to {@code count} further cells, and returns those whose limit reaches {@code
   * threshold}.
   */
  public List<Probe> takeProbes(int count, float threshold) {
    ScoredList cells = new ScoredList();
    while (cells.getSize() < count && !isExhausted(threshold)) {
      cells.add(order.peekBound(), order.takeCell());
    }
    int sum = 0;
    for (int i = 0; i < cells.getSize(); i++) {
      sum += codebook.getCells().touchRow(cells.getNumber(i));
    }
    Prefetch.consume(sum);
    List<Probe> probes = new ArrayList<>(cells.getSize());
    for (int i = 0; i < cells.getSize(); i++) {
      Probe probe = createProbe(cells.getNumber(i), cells.getScore(i));
      if (probe.limit >= threshold) {
        probes.add(probe);
      }
    }
    return probes;
  }

  /** Returns a value that no cap of a row in the cells {@code pair} exceeds. */
  public float computeMaxCap(long pair) {
    float[] bounds = order.getBounds();
    return limits.toLimit(
        Math.max(bounds[CellPair.getFirstCell(pair)], bounds[CellPair.getSecondCell(pair)]));
  }

  /** Returns the cells of a row that no leaf has assigned yet. */
  public long assignCells(byte[] row) {
    return assigner.assignCells(candidate.setRow(row, 0));
  }

  /**
   * Returns the higher cap of {@code row} in the cells {@code pair}, or any value from {@code
   * similarity} on if that is lower.
   */
  public float computeCap(byte[] row, long pair, float similarity) {
    candidate.setRow(row, 0);
    float cap = computeCap(CellPair.getFirstCell(pair));
    return cap >= similarity ? cap : Math.max(cap, computeCap(CellPair.getSecondCell(pair)));
  }

  /**
   * Adds the entries of {@code table} in a range, those of the cell of {@code probe}, whose cap
   * reaches {@code threshold}.
   */
  public void collectEntries(
      Probe probe, EntryTable table, int start, int end, float threshold, ScoredList results) {
    estimator.setCentroid(probe.cosine, ENTRY_MARGIN_DEVIATIONS);
    table.collectEntries(start, end, estimator, threshold, probe.limit, results);
  }

  /** The same for entries that follow each other in a range of {@code words}. */
  void collectEntries(
      Probe probe, int[] words, int start, int end, float threshold, ScoredList results) {
    estimator.setCentroid(probe.cosine, ENTRY_MARGIN_DEVIATIONS);
    for (int offset = start; offset < end; offset += entry.length) {
      float bound = estimator.computeBound(words, offset, 1);
      if (bound >= threshold) {
        results.add(Math.min(bound, probe.limit), words[offset + entry.length - 1]);
      }
    }
  }

  /** Returns the {@code offset} at which a cell of {@code pair} would just have {@code limit}. */
  float computeRequiredOffset(long pair, float limit) {
    float actual =
        Math.max(
            createProbe(CellPair.getFirstCell(pair)).limit,
            createProbe(CellPair.getSecondCell(pair)).limit);
    return codebook.getCalibration().offset()
        + (limit - actual) / Math.max(Float.MIN_NORMAL, limits.offsetUnit());
  }

  private float computeCap(int cell) {
    Probe probe = createProbe(cell);
    codebook.encodeEntry(candidate, cell, 0, entry);
    estimator.setCentroid(probe.cosine, ENTRY_MARGIN_DEVIATIONS);
    return Math.min(probe.limit, estimator.computeBound(entry, 0, 1));
  }

  private Probe createProbe(int cell) {
    return createProbe(cell, order.computeBound(cell));
  }

  private Probe createProbe(int cell, float centroidBound) {
    Centroids cells = codebook.getCells();
    float cosine = cells.computeCosine(query, cell);
    float similarity =
        Math.min(
            centroidBound,
            limits.shiftSimilarity(
                query.toSimilarity(space, cosine, cells.getNorm(cell)),
                codebook.getExcessRadii()[cell]));
    return new Probe(
        cell,
        cosine,
        cell == order.getOwnCell() ? Float.POSITIVE_INFINITY : limits.toLimit(similarity));
  }
}
