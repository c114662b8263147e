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
  private final IdentityHashMap<QueryPlan.InIds, Lookup> lookups = new IdentityHashMap<>(0);

  private static final class Lookup {
    final List<DocumentAddress> addresses = new ArrayList<>();
    int nextIndex;
  }

  public IdResolver(EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    this.snapshot = snapshot;
    this.partitions = partitions;
  }

  /** Returns the documents of {@code plan} in a leaf, or suspends {@code context}. */
  Matcher matchIds(QueryPlan.InIds plan, LeafContext context) {
    Lookup lookup = lookups.computeIfAbsent(plan, _ -> new Lookup());
    while (lookup.nextIndex < plan.ids().size()) {
      DocumentAddress address = snapshot.find(plan.ids().get(lookup.nextIndex++), partitions);
      if (address != null) {
        lookup.addresses.add(address);
      }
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
}
