package com.kavra.search.engine.search.aggregation;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.result.DistinctCounter;
import com.kavra.search.engine.search.result.PartialAggregation;
import com.kavra.search.engine.search.result.ValueFormat;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/** Counts the distinct values of a field. */
final class CardinalityAggregator extends Aggregator {
  private static final HashFunction KEYWORD_HASH = Hashing.farmHashFingerprint64();

  private final int exactLimit;
  private final BucketBudget budget;
  private final List<DistinctCounter> counters = new ArrayList<>();
  private ValueReader reader = ValueReader.createEmpty();

  /** By term id of the current leaf, the parent that it was last added to, plus 1. */
  private TermIdMap lastParents = new TermIdMap(0);

  CardinalityAggregator(AggregationPlan plan, int exactLimit, BucketBudget budget) {
    super(plan);
    this.exactLimit = exactLimit;
    this.budget = budget;
  }

  @Override
  void startLeaf(LeafBinder binder) {
    reader = plan.values().openReader(binder.getContext());
    lastParents.releaseMemory();
    lastParents =
        new TermIdMap(
            reader instanceof ValueReader.OfKeywords keywords ? keywords.getIdCount() : 0);
  }

  @Override
  void collect(int[] documents, int[] parents, int count, Scratch scratch) {

    reader.readValues(
        documents,
        parents,
        count,
        scratch,
        (_, valueParents, values, valueCount) -> addValues(valueParents, values, valueCount));
  }

  @Override
  PartialAggregation build(int parent, boolean isOnlyResult) {
    return new PartialAggregation.Distinct(getCounter(parent));
  }

  private void addValues(int[] parents, long[] values, int count) {
    BytesRef buffer = new BytesRef();
    if (reader instanceof ValueReader.OfKeywords keywords) {
      keywords.prefetchTerms(values, count);
    }
    long addedBytes = 0;
    for (int i = 0; i < count; i++) {
      long hash;
      if (!(reader instanceof ValueReader.OfKeywords keywords)) {
        hash = hashNumber(values[i]);
      } else if (lastParents.getValue((int) values[i]) != parents[i] + 1) {
        lastParents.setValue((int) values[i], parents[i] + 1);
        BytesRef term = keywords.getTerm((int) values[i], buffer);
        hash = KEYWORD_HASH.hashBytes(term.bytes, term.offset, term.length).asLong();
      } else {
        continue;
      }
      DistinctCounter counter = getCounter(parents[i]);
      addedBytes -= counter.getMemoryBytes();
      counter.addHash(hash);
      addedBytes += counter.getMemoryBytes();
    }
    CurrentTask.reserveMemory(Math.max(0, addedBytes));
  }

  /** Hashes the number and not its encoding, since the field's type may differ between indices. */
  private long hashNumber(long encoded) {
    long bits = encoded;
    if (plan.values().format().kind() == ValueFormat.Kind.DECIMAL) {
      double value = plan.values().field().decodeValue(encoded);
      bits = value == (double) (long) value ? (long) value : Double.doubleToLongBits(value);
    }
    return HashCommon.murmurHash3(bits);
  }

  private DistinctCounter getCounter(int parent) {
    while (counters.size() <= parent) {
      budget.addBuckets(1);
      CurrentTask.reserveMemory(DistinctCounter.EMPTY_BYTES);
      counters.add(new DistinctCounter(exactLimit));
    }
    return counters.get(parent);
  }
}
