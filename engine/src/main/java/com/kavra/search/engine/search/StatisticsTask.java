package com.kavra.search.engine.search;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.postings.Postings;
import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.postings.TermResolver;
import com.kavra.search.model.PartitionId;
import com.kavra.search.scheduler.TimeSlice;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts statistics over the live documents of some partitions, one key and leaf at a time. */
final class StatisticsTask implements ResumableTask<long[]> {
  private static final float STEP_NANOS = 50_000;

  private final List<StatisticsKey> keys;
  private final CacheSession session;
  private final TermResolver terms;

  private final EngineSnapshot snapshot;
  private final Predicate<PartitionId> partitions;
  private final long[] values;

  private int leafIndex;
  private int keyIndex;
  private int nextDocument;
  private @Nullable Matcher visibleDocuments;
  private @Nullable LeafContext context;

  StatisticsTask(
      List<StatisticsKey> keys,
      SearchCache cache,
      EngineSnapshot snapshot,
      Predicate<PartitionId> partitions) {
    this.keys = keys;
    this.session = new CacheSession(cache, snapshot);
    this.terms = new TermResolver(snapshot);
    this.snapshot = snapshot;
    this.partitions = partitions;
    this.values = new long[keys.size()];
    for (int i = 0; i < values.length; i++) {
      if (isKnownToSnapshot(keys.get(i))) {
        FieldStatistics statistics = snapshot.getFieldStatistics(keys.get(i).field());
        values[i] =
            keys.get(i).kind() == StatisticsKey.Kind.TOKEN_COUNT
                ? statistics.tokenCount()
                : statistics.documentCount();
      }
    }
  }

  @Override
  public boolean run(TimeSlice slice) {
    Scratch scratch = Scratch.acquireForThread();
    while (!isFinished()) {
      Leaf leaf = snapshot.getLeaves().get(leafIndex);
      if (visibleDocuments == null) {
        visibleDocuments = LeafSearch.matchVisibleDocuments(leaf, partitions);
      }
      StatisticsKey key = keys.get(keyIndex);
      if (visibleDocuments == Matcher.NONE || isKnownToSnapshot(key)) {
        nextDocument = leaf.getMaxDocument();
      } else if (key.kind() == StatisticsKey.Kind.DOCUMENT_FREQUENCY) {
        countDocuments(key, visibleDocuments, slice, scratch);
      } else {
        sumLengths(key, leaf, visibleDocuments, scratch);
      }
      if (nextDocument == leaf.getMaxDocument()) {
        moveToNextKey();
      }
      if (slice.isExpired()) {
        break;
      }
    }
    return isFinished();
  }

  @Override
  public long[] getResult() {
    return values;
  }

  private boolean isFinished() {
    return keys.isEmpty() || leafIndex == snapshot.getLeaves().size();
  }

  private boolean isKnownToSnapshot(StatisticsKey key) {
    return partitions == SearchScope.ALL_PARTITIONS
        && key.kind() != StatisticsKey.Kind.DOCUMENT_FREQUENCY;
  }

  private void moveToNextKey() {
    context = null;
    nextDocument = 0;
    if (++keyIndex == keys.size()) {
      keyIndex = 0;
      visibleDocuments = null;
      leafIndex++;
    }
  }

  private void countDocuments(
      StatisticsKey key, Matcher visible, TimeSlice slice, Scratch scratch) {
    context = context != null ? context : session.openLeaf(leafIndex);
    context.beginRequests(slice, scratch);
    Postings postings =
        terms.getPostings(new PostingsKey.SingleTerm(key.field(), key.term()), context);
    if (!context.isSuspended()) {
      int maxDocument = context.getLeaf().getMaxDocument();
      Matcher documents =
          Conjunction.intersect(SetMatcher.matchSet(postings.getDocuments(), maxDocument), visible);
      int from = nextDocument;
      nextDocument = Matcher.findRangeEnd(from, STEP_NANOS / documents.getScanNanos(), maxDocument);
      values[keyIndex] += documents.count(from, nextDocument, scratch);
    }
  }

  private void sumLengths(StatisticsKey key, Leaf leaf, Matcher visible, Scratch scratch) {
    FieldLengths lengths = leaf.getFieldLengths(key.field());
    if (lengths == null) {
      nextDocument = leaf.getMaxDocument();
      return;
    }
    int maxContribution = key.kind() == StatisticsKey.Kind.TOKEN_COUNT ? Integer.MAX_VALUE : 1;
    int from = nextDocument;
    nextDocument =
        Matcher.findRangeEnd(
            from, STEP_NANOS / (visible.getScanNanos() + 1), leaf.getMaxDocument());
    visible.scan(
        from,
        nextDocument,
        scratch,
        (documents, count) -> {
          for (int i = 0; i < count; i++) {
            values[keyIndex] += Math.clamp(lengths.get(documents[i]), 0, maxContribution);
          }
        });
  }
}
