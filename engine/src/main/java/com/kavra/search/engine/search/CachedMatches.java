package com.kavra.search.engine.search;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.postings.set.DocumentSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.pass.LeafPass;
import com.kavra.search.engine.search.rank.LeafRanker;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.match.Matcher;
import org.jspecify.annotations.Nullable;
import com.kavra.search.engine.search.plan.PlanEncoder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.match.StepCursor;
/**
 * One search's use of the cached set of all matches of its text in one leaf, live or not. Sorts, counts
 * and aggregations then read no postings. Not thread-safe.
 */
final class CachedMatches {
  private static final int MIN_SIZE_LIMIT = 4096;

  /** A large leaf's set may have one document in this many. */
  private static final int INVERSE_MAX_DENSITY = 2048;

  private final LeafContext context;
  private final Key key;
  private final @Nullable Value value;

  /** The {@linkplain PlanEncoder encoding} of a text query. */
  record Key(BytesRef encoding) implements CacheKey<Value> {
    /** Returns the key of {@code plan}, or null if its matches are not worth caching or can change. */
    static @Nullable Key create(QueryPlan plan) {
      BytesRef encoding = plan.listPositiveClauses().size() > 1 ? PlanEncoder.encodePlan(plan, _ -> {}) : null;
      return encoding == null ? null : new Key(encoding);
    }

    @Override
    public long getMemoryBytes() { return encoding.length; }

    @Override
    public Kind getKind() { return Kind.MATCHES; }
  }

  /** The matches, or null if there are too many to keep. */
  record Value(@Nullable DocumentSet documents) implements LeafValue {
    @Override
    public long getMemoryBytes() { return documents == null ? 0 : documents.getMemoryBytes(); }
  }

  private CachedMatches(LeafContext context, Key key) {
    this.context = context;
    this.key = key;
    this.value = context.findOptionalValue(key);
  }

  /** Looks the set up. Returns null if this search or leaf never has one. */
  static @Nullable CachedMatches lookUp(@Nullable Key key, LeafContext context) {
    return key == null || !CachedRanking.isCacheable(context.getLeaf()) ? null : new CachedMatches(context, key);
  }

  /** Returns the matches, or null if they are not cached. */
  @Nullable Matcher findMatcher() {
    return value == null || value.documents == null ? null : SetMatcher.matchSet(value.documents, context.getLeaf().getMaxDocument());
  }

  /** Counts a search that lacked the set, and returns whether to compute it now. */
  boolean isWorthComputing() {
    return value == null && context.isRecurring(key);
  }

  /** Returns the pass that caches {@code matches}, or the fact that they are too many. */
  LeafPass planStore(Matcher matches) {
    int maxDocument = context.getLeaf().getMaxDocument();
    int sizeLimit = Math.max(MIN_SIZE_LIMIT, maxDocument / INVERSE_MAX_DENSITY);
    StepCursor steps = new StepCursor(maxDocument);
    IntArrayList found = new IntArrayList();
    return scratch -> {
      if (Math.max(found.size(), matches.getMinimumCount(maxDocument)) > sizeLimit) {
        context.putOptionalValue(key, new Value(null));
        return true;
      }
      if (steps.hasMore()) {
        matches.scan(steps.takeStep(matches, LeafRanker.KEY_NANOS), scratch, (documents, count) -> found.addElements(found.size(), documents, 0, count));
        return false;
      }
      int[] documents = found.toIntArray();
      Arrays.sort(documents);
      context.putOptionalValue(key, new Value(DocumentSet.fromSortedArray(documents, documents.length, maxDocument)));
      return true;
    };
  }
}
