package com.kavra.search.engine.search;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.Scratch;
import com.kavra.search.model.PartitionId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Counts the live documents of every term, by merging the term dictionaries of all leaves. */
final class StatisticsScan {
  private final List<VisibleLeaf> leaves = new ArrayList<>();

  /** A leaf and its documents to count, which are null if they are all of them. */
  private record VisibleLeaf(Leaf leaf, @Nullable FixedBitSet documents) {}

  private static final class LeafCursor {
    final TermsEnum termsEnum;
    final @Nullable FixedBitSet visibleDocuments;
    BytesRef term = new BytesRef();
    @Nullable PostingsEnum postings;

    LeafCursor(TermsEnum termsEnum, @Nullable FixedBitSet visibleDocuments) {
      this.termsEnum = termsEnum;
      this.visibleDocuments = visibleDocuments;
    }

    int countDocuments() throws IOException {
      if (visibleDocuments == null) {
        return termsEnum.docFreq();
      }
      postings = termsEnum.postings(postings, PostingsEnum.NONE);
      int count = 0;
      for (int document = postings.nextDoc();
          document != DocIdSetIterator.NO_MORE_DOCS;
          document = postings.nextDoc()) {
        count += visibleDocuments.get(document) ? 1 : 0;
      }
      return count;
    }

    /** Moves to the next term, if there is one, and then joins {@code queue}. */
    void advanceInto(PriorityQueue<LeafCursor> queue) throws IOException {
      BytesRef nextTerm = termsEnum.next();
      if (nextTerm != null) {
        term = nextTerm;
        queue.add(this);
      }
    }
  }

  StatisticsScan(EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    for (Leaf leaf : snapshot.getLeaves()) {
      Matcher visible = LeafSearch.matchVisibleDocuments(leaf, partitions);
      if (visible != Matcher.NONE) {
        leaves.add(new VisibleLeaf(leaf, visible == Matcher.ALL ? null : toBits(visible, leaf)));
      }
    }
  }

  void visitTerms(String field, ObjLongConsumer<StatisticsKey> visitor) {
    PriorityQueue<LeafCursor> queue =
        new PriorityQueue<>(Comparator.comparing(cursor -> cursor.term));
    try {
      for (VisibleLeaf visible : leaves) {
        Terms terms = visible.leaf().getTerms(field);
        if (terms != null) {
          new LeafCursor(terms.iterator(), visible.documents()).advanceInto(queue);
        }
      }
      while (!queue.isEmpty()) {
        BytesRef term = BytesRef.deepCopyOf(queue.peek().term);
        long frequency = 0;
        while (!queue.isEmpty() && queue.peek().term.bytesEquals(term)) {
          LeafCursor cursor = queue.poll();
          frequency += cursor.countDocuments();
          cursor.advanceInto(queue);
        }
        if (frequency > 0) {
          visitor.accept(
              new StatisticsKey(StatisticsKey.Kind.DOCUMENT_FREQUENCY, field, term.utf8ToString()),
              frequency);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static FixedBitSet toBits(Matcher matcher, Leaf leaf) {
    FixedBitSet bits = new FixedBitSet(leaf.getMaxDocument());
    matcher.scan(
        0,
        leaf.getMaxDocument(),
        Scratch.acquireForThread(),
        (documents, count) -> {
          for (int i = 0; i < count; i++) {
            bits.set(documents[i]);
          }
        });
    return bits;
  }
}
