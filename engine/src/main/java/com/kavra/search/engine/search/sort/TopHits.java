package com.kavra.search.engine.search.sort;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.IndexId;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Selects the first hits of one search over the leaves of a snapshot. Not thread-safe.
 *
 * <p>A heap of first-column keys gives the <em>threshold</em>, past which no document can be among
 * the first. Documents at or below it are appended to primitive arrays as <em>candidates</em>. Tie
 * keys and sort values, each a cache miss, are read only when candidates are <em>resolved</em> into
 * hits: at the end, or when ties fill the arrays.
 */
public final class TopHits implements HitCollector {
  /** Two candidates, an element of the heap, and a resolved hit. */
  private static final int HIT_BYTES = 144;

  private static final int CONTENT_SHIFT = 54;

  private final SortPlan plan;
  private final IndexId indexId;
  private final List<Leaf> leaves;
  private final int limit;
  private final SortColumn firstColumn;
  private final SortColumn.Values[][] valuesByLeaf;
  private final KeyHeap heap;

  private final long[] candidateKeys;
  private final long[] candidateAddresses;
  private final float[] candidateScores;
  private final long[] candidateTieKeys;
  private int candidateCount;

  /** The candidates below this index have their tie key. */
  private int tieKeyCount;

  /** Whether equal first-column keys leave only the tie key to compare. */
  private final boolean hasOneKey;

  /** The first of the hits that were resolved, in order. */
  private final List<RankedHit> hits = new ArrayList<>();

  private int leafIndex;
  private long threshold = Long.MAX_VALUE;

  // The threshold at which ties were last broken, and the highest tie key that survived.
  private long tiedKey = Long.MIN_VALUE;
  private long maxTieKeyOfTiedKey = Long.MAX_VALUE;
  private long[] batchTieKeys = {};

  /** The key of the last of {@link #hits} once they are complete. */
  private long lastHitKey = Long.MAX_VALUE;

  /** The key of {@code search_after}. */
  private long afterKey = Long.MIN_VALUE;

  /**
   * Creates a selection of the first {@code limit} hits, which is positive.
   *
   * @param lastNeededHit hits that rank after it may be left out
   */
  public TopHits(
      SortPlan plan,
      int limit,
      @Nullable RankedHit lastNeededHit,
      IndexId indexId,
      List<Leaf> leaves) {
    this.plan = plan;
    this.indexId = indexId;
    this.leaves = leaves;
    this.limit = limit;
    this.firstColumn = plan.columns().getFirst();
    this.valuesByLeaf = new SortColumn.Values[leaves.size()][];
    CurrentTask.reserveMemory((long) limit * HIT_BYTES);
    this.heap = new KeyHeap(limit);
    this.hasOneKey = plan.columns().size() == 1 && firstColumn.hasExactKeys();
    int capacity = 2 * limit + 64;
    this.candidateTieKeys = new long[capacity];
    this.candidateKeys = new long[capacity];
    this.candidateAddresses = new long[capacity];
    this.candidateScores = new float[capacity];
    if (lastNeededHit != null) {
      threshold = firstColumn.computeKeyBound(getFirstValue(lastNeededHit));
    }
  }

  static long createAddress(int contentNumber, int leafIndex, int document) {
    return (long) contentNumber << CONTENT_SHIFT | (long) leafIndex << Integer.SIZE | document;
  }

  /**
   * Returns 0, or the number of the {@code top_hits} aggregation that has the hit at {@code
   * address}.
   */
  public static int getContentNumber(long address) {
    return (int) (address >>> CONTENT_SHIFT);
  }

  /** Returns the leaf index in the address of a hit. */
  public static int getLeafIndex(long address) {
    return (int) ((address & ~(-1L << CONTENT_SHIFT)) >>> Integer.SIZE);
  }

  /** Returns the document number in the address of a hit. */
  public static int getDocument(long address) {
    return (int) address;
  }

  @Override
  public void startLeaf(LeafContext context) {
    if (!firstColumn.hasGlobalKeys()) {
      resolveCandidates();
      heap.clear();
      maxTieKeyOfTiedKey = Long.MAX_VALUE;
      threshold = Long.MAX_VALUE;
    }
    leafIndex = context.getLeafIndex();
    SortColumn.Values[] readers = new SortColumn.Values[plan.columns().size()];
    readers[0] = firstColumn.openReader(context);
    for (int i = 1; i < readers.length; i++) {
      readers[i] = plan.columns().get(i).openValues(context);
    }
    valuesByLeaf[leafIndex] = readers;
    if (!plan.searchAfter().isEmpty()) {
      afterKey = getKeyReader().encodeValue(plan.searchAfter().getFirst());
    }
    updateLastHitKey();
  }

  @Override
  public long getLowestKey() {
    return afterKey;
  }

  @Override
  public int getLimit() {
    return limit;
  }

  @Override
  public long getThreshold() {
    return threshold;
  }

  @Override
  public long findMaxCompetitiveTieKey() {
    if (hasOneKey && candidateCount > limit) {
      removeCandidates(Long.MAX_VALUE);
      breakTies();
    }
    return tiedKey == threshold ? maxTieKeyOfTiedKey : Long.MAX_VALUE;
  }

  @Override
  public void computeKeys(int[] documents, int count, float[] scores, long[] keys) {
    getKeyReader().computeKeys(documents, count, scores, keys);
  }

  @Override
  public void collectHits(int[] documents, long[] keys, float[] scores, int count) {
    long batchTiedKey = tiedKey;
    long maxTieKey = maxTieKeyOfTiedKey;
    if (maxTieKey != Long.MAX_VALUE) {
      readTieKeys(documents, keys, count);
    }
    for (int i = 0; i < count; i++) {
      if (keys[i] != batchTiedKey || maxTieKey == Long.MAX_VALUE || batchTieKeys[i] <= maxTieKey) {
        collectHit(documents[i], keys[i], scores[i]);
      }
    }
  }

  private void readTieKeys(int[] documents, long[] keys, int count) {
    Leaf leaf = leaves.get(leafIndex);
    batchTieKeys = ArrayUtil.growNoCopy(batchTieKeys, count);
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += leaf.touchTieKey(documents[i]);
    }
    Prefetch.consume(sum);
    for (int i = 0; i < count; i++) {
      if (keys[i] == tiedKey) {
        batchTieKeys[i] = leaf.getTieKey(documents[i]);
      }
    }
  }

  private void collectHit(int document, long key, float score) {
    if (key > threshold || key < afterKey) {
      return;
    }
    if (key == afterKey
        && !plan.searchAfter().isEmpty()
        && compareValues(document, score, plan.searchAfter(), 0) <= 0) {
      return;
    }
    if (!hasOneKey
        && key == lastHitKey
        && hits.size() == limit
        && isAfterLastHit(document, score)) {
      return;
    }
    candidateKeys[candidateCount] = key;
    candidateAddresses[candidateCount] = createAddress(0, leafIndex, document);
    candidateScores[candidateCount++] = score;
    heap.offer(key);
    threshold = Math.min(threshold, heap.getHighest());
    if (candidateCount == candidateKeys.length) {
      compactCandidates();
    }
  }

  /** Frees a quarter of the arrays, by the cheapest means that suffices. */
  private void compactCandidates() {
    int maxCount = candidateKeys.length * 3 / 4;
    removeCandidates(Long.MAX_VALUE);
    if (candidateCount > maxCount && hasOneKey) {
      breakTies();
    }
    if (candidateCount > maxCount) {
      resolveCandidates();
    }
  }

  @Override
  public List<RankedHit> finish() {
    resolveCandidates();
    return hits;
  }

  /** Removes the candidates past the threshold, and those at it with a known, higher tie key. */
  private void removeCandidates(long maxTieKey) {
    int keptCount = 0;
    int keptTieKeyCount = 0;
    for (int i = 0; i < candidateCount; i++) {
      long key = candidateKeys[i];
      if (key < threshold || (key == threshold && candidateTieKeys[i] <= maxTieKey)) {
        candidateKeys[keptCount] = key;
        candidateAddresses[keptCount] = candidateAddresses[i];
        candidateScores[keptCount] = candidateScores[i];
        candidateTieKeys[keptCount++] = candidateTieKeys[i];
        keptTieKeyCount += i < tieKeyCount ? 1 : 0;
      }
    }
    candidateCount = keptCount;
    tieKeyCount = keptTieKeyCount;
  }

  /** Reads the missing tie keys, and removes the candidates that lose a tie at the threshold. */
  private void breakTies() {
    long sum = 0;
    for (int i = tieKeyCount; i < candidateCount; i++) {
      sum +=
          leaves
              .get(getLeafIndex(candidateAddresses[i]))
              .touchTieKey(getDocument(candidateAddresses[i]));
    }
    Prefetch.consume(sum);
    for (; tieKeyCount < candidateCount; tieKeyCount++) {
      long address = candidateAddresses[tieKeyCount];
      candidateTieKeys[tieKeyCount] =
          leaves.get(getLeafIndex(address)).getTieKey(getDocument(address));
    }
    if (hasOneKey && candidateCount > limit) {
      tiedKey = threshold;
      maxTieKeyOfTiedKey = findMaxTieKeyAtThreshold();
      removeCandidates(maxTieKeyOfTiedKey);
    }
  }

  private void resolveCandidates() {
    if (candidateCount == 0) {
      return;
    }
    removeCandidates(Long.MAX_VALUE);
    breakTies();
    for (int i = 0; i < candidateCount; i++) {
      hits.add(createHit(candidateAddresses[i], candidateScores[i], candidateTieKeys[i]));
      CurrentTask.reserveMemory(estimateValueBytes(hits.getLast()));
    }
    candidateCount = 0;
    tieKeyCount = 0;
    hits.sort(plan::compareHits);
    while (hits.size() > limit) {
      CurrentTask.releaseMemory(estimateValueBytes(hits.removeLast()));
    }
    updateLastHitKey();
  }

  /** Returns the highest tie key with which a candidate at the threshold can be a hit. */
  private long findMaxTieKeyAtThreshold() {
    int remainingCount = limit;
    for (int i = 0; i < candidateCount; i++) {
      remainingCount -= candidateKeys[i] < threshold ? 1 : 0;
    }
    KeyHeap lowestTieKeys = new KeyHeap(Math.max(remainingCount, 1));
    for (int i = 0; i < candidateCount; i++) {
      if (candidateKeys[i] == threshold) {
        lowestTieKeys.offer(candidateTieKeys[i]);
      }
    }
    return lowestTieKeys.getHighest();
  }

  private RankedHit createHit(long address, float score, long tieKey) {
    List<SortValue> values = List.of();
    if (plan.showsValues()) {
      values = new ArrayList<>(plan.columns().size());
      for (SortColumn.Values reader : valuesByLeaf[getLeafIndex(address)]) {
        values.add(reader.getValue(getDocument(address), score));
      }
    }
    return new RankedHit(
        0, address, plan.needsScores() ? score : Float.NaN, tieKey, indexId, values);
  }

  private static long estimateValueBytes(RankedHit hit) {
    long byteCount = 0;
    for (SortValue value : hit.sortValues()) {
      byteCount += value.estimateMemoryBytes();
    }
    return byteCount;
  }

  private SortColumn.Reader getKeyReader() {
    return (SortColumn.Reader) valuesByLeaf[leafIndex][0];
  }

  private SortValue getFirstValue(RankedHit hit) {
    return plan.showsValues() ? hit.sortValues().getFirst() : new SortValue.OfFloat(hit.score());
  }

  private void updateLastHitKey() {
    if (hits.size() == limit) {
      lastHitKey = getKeyReader().encodeValue(getFirstValue(hits.getLast()));
      threshold = Math.min(threshold, lastHitKey);
    }
  }

  /** Returns whether a document with the key of the last hit sorts after that hit. */
  private boolean isAfterLastHit(int document, float score) {
    RankedHit last = hits.getLast();
    int order =
        compareValues(document, score, last.sortValues(), firstColumn.hasExactKeys() ? 1 : 0);
    return order != 0 ? order > 0 : leaves.get(leafIndex).getTieKey(document) > last.tieKey();
  }

  private int compareValues(int document, float score, List<SortValue> values, int firstIndex) {
    int order = 0;
    for (int i = firstIndex; order == 0 && i < values.size(); i++) {
      SortValue value = valuesByLeaf[leafIndex][i].getValue(document, score);
      order = ResultMerger.compareSortValues(plan.keys().get(i), value, values.get(i));
    }
    return order;
  }
}
