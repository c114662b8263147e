package com.kavra.search.engine.search;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.MergedTermIterator;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.PartitionId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** Counts the live documents of every term, by merging the term dictionaries of all leaves. */
final class StatisticsScan {
  private final List<VisibleLeaf> leaves = new ArrayList<>();
  private final Scratch scratch = Scratch.acquireForThread();

  private record VisibleLeaf(Leaf leaf, Matcher documents) {}

  StatisticsScan(List<Leaf> allLeaves, Predicate<PartitionId> partitions) {
    for (Leaf leaf : allLeaves) {
      Matcher visible = SearchScope.matchVisibleDocuments(leaf, partitions);
      if (visible != Matcher.NONE) {
        leaves.add(
            new VisibleLeaf(leaf, visible == Matcher.ALL ? visible : materialize(visible, leaf)));
      }
    }
  }

  void visitTerms(String field, ObjLongConsumer<StatisticsKey> visitor) {
    List<VisibleLeaf> fieldLeaves = new ArrayList<>();
    List<TermIterator> iterators = new ArrayList<>();
    for (VisibleLeaf visible : leaves) {
      FieldTerms terms = visible.leaf().getIndexedTerms(field);
      if (terms != null) {
        fieldLeaves.add(visible);
        iterators.add(terms.openIterator());
      }
    }
    MergedTermIterator merged = new MergedTermIterator(iterators);
    for (BytesRef term = merged.nextTerm(); term != null; term = merged.nextTerm()) {
      long frequency = 0;
      for (int match = 0; match < merged.getMatchCount(); match++) {
        int index = merged.getInputIndex(match);
        frequency += countDocuments(iterators.get(index).openPostings(), fieldLeaves.get(index));
      }
      if (frequency > 0) {
        visitor.accept(
            new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, field, term.utf8ToString()),
            frequency);
      }
    }
  }

  private int countDocuments(TermPostings postings, VisibleLeaf visible) {
    if (visible.documents() == Matcher.ALL) {
      return postings.getDocumentCount();
    }
    int maxDocument = visible.leaf().getMaxDocument();
    return Conjunction.intersect(
            SetMatcher.matchSet(postings.getDocuments(), maxDocument), visible.documents())
        .count(BlockSet.coverLeaf(maxDocument), scratch);
  }

  private Matcher materialize(Matcher matcher, Leaf leaf) {
    FixedBitSet bits = new FixedBitSet(leaf.getMaxDocument());
    matcher.scan(
        BlockSet.coverLeaf(leaf.getMaxDocument()),
        scratch,
        (documents, count) -> {
          for (int i = 0; i < count; i++) {
            bits.set(documents[i]);
          }
        });
    return SetMatcher.matchSet(DocumentSet.fromBits(bits), leaf.getMaxDocument());
  }
}
