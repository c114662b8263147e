package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.model.PartitionId;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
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
    final List<DocumentAddress> addresses = new ArrayList<>();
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
      addAddresses(plan.ids().get(lookup.nextIndex++), partitions, lookup.addresses);
      if (lookup.nextIndex % IDS_PER_STEP == 0 && context.suspendIfExpired()) {
        return Matcher.NONE;
      }
    }
    int[] documents =
        lookup.addresses.stream()
            .filter(address -> address.leafIndex() == context.getLeafIndex())
            .mapToInt(DocumentAddress::document)
            .sorted()
            .distinct()
            .toArray();
    int maxDocument = context.getLeaf().getMaxDocument();
    return SetMatcher.matchSet(
        DocumentSet.fromSortedArray(documents, documents.length, maxDocument), maxDocument);
  }

  private void addAddresses(
      String id, Predicate<PartitionId> candidates, List<DocumentAddress> addresses) {
    DocumentAddress address = snapshot.find(id, candidates);
    if (address == null) {
      return;
    }
    addresses.add(address);
    if (findsEveryCopy) {
      PartitionId found =
          snapshot.getLeaves().get(address.leafIndex()).getPartition(address.document());
      addAddresses(id, candidates.and(partition -> !partition.equals(found)), addresses);
    }
  }
}
