package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.model.PartitionId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.IdentityHashMap;
import java.util.function.Predicate;

/** Looks up the ids of a plan once for all leaves of a snapshot. Confined to one search. */
public final class IdResolver {
  private static final int IDS_PER_STEP = 128;

  private final EngineSnapshot snapshot;
  private final Predicate<PartitionId> partitions;

  /** Whether an id may be live in several of {@link #partitions}. */
  private final boolean findsEveryCopy;

  private final IdentityHashMap<QueryPlan.InIds, Lookup> lookups = new IdentityHashMap<>(0);

  private static final class Lookup {
    /** The document numbers, by leaf index. */
    final Int2ObjectMap<IntList> documentsByLeaf = new Int2ObjectOpenHashMap<>();

    int nextIndex;
  }

  public IdResolver(EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    this(snapshot, partitions, /* findsEveryCopy= */ false);
  }

  private IdResolver(
      EngineSnapshot snapshot, Predicate<PartitionId> partitions, boolean findsEveryCopy) {
    this.snapshot = snapshot;
    this.partitions = partitions;
    this.findsEveryCopy = findsEveryCopy;
  }

  /**
   * Returns a resolver for a caller that evaluates only its hits, and does not know the searched
   * partitions. A partition outside the search can have the id of a hit too.
   */
  public static IdResolver createForHits(EngineSnapshot snapshot) {
    return new IdResolver(snapshot, _ -> true, /* findsEveryCopy= */ true);
  }

  /** Returns the documents of {@code plan} in a leaf, or suspends {@code context}. */
  Matcher matchIds(QueryPlan.InIds plan, LeafContext context) {
    Lookup lookup = lookups.computeIfAbsent(plan, _ -> new Lookup());
    while (lookup.nextIndex < plan.ids().size()) {
      addDocuments(plan.ids().get(lookup.nextIndex++), partitions, lookup);
      if (lookup.nextIndex % IDS_PER_STEP == 0 && context.suspendIfExpired()) {
        return Matcher.NONE;
      }
    }
    int[] documents =
        lookup
            .documentsByLeaf
            .getOrDefault(context.getLeafIndex(), IntList.of())
            .intStream()
            .sorted()
            .distinct()
            .toArray();
    int maxDocument = context.getLeaf().getMaxDocument();
    return SetMatcher.matchSet(
        DocumentSet.fromSortedArray(documents, documents.length, maxDocument), maxDocument);
  }

  private void addDocuments(String id, Predicate<PartitionId> candidates, Lookup lookup) {
    DocumentAddress address = snapshot.find(id, candidates);
    if (address == null) {
      return;
    }
    lookup
        .documentsByLeaf
        .computeIfAbsent(address.leafIndex(), _ -> new IntArrayList())
        .add(address.document());
    if (findsEveryCopy) {
      PartitionId found =
          snapshot.getLeaves().get(address.leafIndex()).getPartition(address.document());
      addDocuments(id, candidates.and(partition -> !partition.equals(found)), lookup);
    }
  }
}
