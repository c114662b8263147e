package com.kavra.search.engine.search.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ParentMatcher;
import com.kavra.search.engine.search.match.ProbeMatcher;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.nested.ElementLeaf;
import com.kavra.search.engine.search.score.ConstantScorer;
import com.kavra.search.engine.search.score.ListedScorer;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.vector.DecodedRow;
import com.kavra.search.engine.vector.FieldVectors;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.IdentityHashMap;
import java.util.List;

/** Looks up the neighbors of a plan once for all leaves of a snapshot. Confined to one task. */
public final class NeighborResolver {
  private static final int LOCATED_BYTES = 64;

  private final IdentityHashMap<QueryPlan.Neighbors, ListMultimap<Integer, Located>> lookups =
      new IdentityHashMap<>(1);

  private record Located(int document, Neighbor neighbor) {}

  private NeighborResolver() {}

  /** Returns the documents or elements of {@code leaf} that have a vector in {@code field}. */
  static Matcher matchPresent(FieldMapping field, Leaf leaf) {
    FieldVectors vectors = leaf.findVectors(field);
    if (vectors == null || !leaf.getLevels().getLevel(field).equals(ElementLeaf.getLevel(leaf))) {
      return Matcher.NONE;
    }
    if (!(leaf instanceof ElementLeaf)) {
      return ProbeMatcher.fromPredicate(vectors::hasRow, 0.9f, 3);
    }
    ElementJoin join = ElementLeaf.joinFrom(NestedLevels.ROOT, leaf);
    byte[] row = new byte[vectors.getFormat().getRowBytes()];
    return ProbeMatcher.fromPredicate(
        element -> {
          int document = join.getParent(element);
          return vectors.tryReadElement(document, element - join.getStart(document), row);
        },
        0.9f,
        100);
  }

  /** Returns the scorer of the vectors of {@code plan} that still exist and pass its filter. */
  static Scorer bindNeighbors(QueryPlan.Neighbors plan, LeafBinder binder) {
    LeafContext context = binder.getContext();
    List<Located> located =
        context
            .getTaskValue(NeighborResolver.class, NeighborResolver::new)
            .locateNeighbors(plan, context);
    Leaf leaf = context.getLeaf();
    FieldVectors vectors = located.isEmpty() ? null : leaf.findVectors(plan.field());
    if (vectors == null) {
      return ConstantScorer.EMPTY;
    }
    ElementJoin join = ElementLeaf.joinFrom(NestedLevels.ROOT, leaf);
    byte[] row = new byte[vectors.getFormat().getRowBytes()];
    RowFormat format = vectors.getFormat();
    DecodedRow query = new DecodedRow(format).setRow(plan.definition().row(), 0);
    Int2IntMap scores = new Int2IntOpenHashMap(located.size());
    for (Located each : located) {
      CurrentTask.pollPreemption();
      for (Neighbor.Match match : each.neighbor.matches()) {
        if (vectors.tryReadElement(each.document, match.element(), row)
            && (format.getChecksum(row) == match.checksum()
                || !plan.definition().requiresSameVectors())) {
          float score = format.getSpace().type().computeScore(query.computeSimilarity(row));
          scores.put(
              join.getStart(each.document) + match.element(),
              Float.floatToRawIntBits(Math.min(Float.MAX_VALUE, score * plan.boost())));
        }
      }
    }
    Matcher documents = binder.openLevel(NestedLevels.ROOT).bindMatcher(plan.filter().documents());
    Matcher filter =
        Conjunction.intersect(
            ParentMatcher.matchInLevel(documents, leaf),
            binder.bindMatcher(plan.filter().elements()));
    return ListedScorer.create(scores, filter, leaf.getMaxDocument());
  }

  private List<Located> locateNeighbors(QueryPlan.Neighbors plan, LeafContext context) {
    return lookups
        .computeIfAbsent(plan, _ -> findDocuments(plan, context.getSnapshot()))
        .get(context.getLeafIndex());
  }

  private static ListMultimap<Integer, Located> findDocuments(
      QueryPlan.Neighbors plan, EngineSnapshot snapshot) {
    ListMultimap<Integer, Located> byLeafIndex = ArrayListMultimap.create();
    for (Neighbor neighbor : plan.definition().neighbors()) {
      CurrentTask.pollPreemption();
      DocumentAddress address =
          snapshot.find(
              neighbor.id(), partition -> partition.toOrdinal() == neighbor.partitionOrdinal());
      if (address != null) {
        byLeafIndex.put(address.leafIndex(), new Located(address.document(), neighbor));
      }
    }
    CurrentTask.reserveMemory((long) LOCATED_BYTES * byLeafIndex.size());
    return byLeafIndex;
  }
}
