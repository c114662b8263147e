package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.search.cache.LeafContext;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.engine.search.cache.LeafValue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.function.IntConsumer;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The values of a keyword field in one leaf, by document. An ordinal is the rank of a term among
 * the leaf's terms. Immutable.
 */
public final class KeywordOrdinals implements LeafValue {
  /** What {@link #getOrdinal} returns for a document without a value. */
  public static final int NONE = -1;

  private static final KeywordOrdinals EMPTY =
      new KeywordOrdinals(new byte[0], new int[] {0}, new int[0], new int[0]);

  private final byte[] termBytes;
  private final int[] termStarts;

  /** By document: 0 for no value, 1 plus the only ordinal, or the complement of a list index. */
  private final int[] entries;

  /** List nodes of two elements: an ordinal, and the entry for the document's lower ordinals. */
  private final int[] listNodes;

  /** The key of a field's ordinals. */
  public record Key(String field) implements LeafKey<KeywordOrdinals> {
    @Override
    public Loader<KeywordOrdinals> createLoader(LeafContext context) throws IOException {
 Leaf leaf = context.getLeaf();
      Terms terms = leaf.getTerms(field);
      return terms == null ? () -> EMPTY : new Inverter(terms.iterator(), leaf.getMaxDocument());
    }

    @Override
    public KeywordOrdinals getEmptyValue() {
      return EMPTY;
    }

    @Override
    public long getMemoryBytes() {
      return 0;
    }
  }

  private KeywordOrdinals(byte[] termBytes, int[] termStarts, int[] entries, int[] listNodes) {
    this.termBytes = termBytes;
    this.termStarts = termStarts;
    this.entries = entries;
    this.listNodes = listNodes;
  }

  public int getTermCount() {
    return termStarts.length - 1;
  }

  public boolean isMultiValued() {
    return listNodes.length > 0;
  }

  /** Returns a view of the term with {@code ordinal}. */
  public BytesRef getTerm(int ordinal) {
    int start = termStarts[ordinal];
    return new BytesRef(termBytes, start, termStarts[ordinal + 1] - start);
  }

  /** Returns the ordinal of {@code term}, or the complement of its insertion point. */
  public int findOrdinal(BytesRef term) {
    int low = 0;
    int high = getTermCount() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = getTerm(middle).compareTo(term);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  /** Returns the highest or lowest ordinal of {@code document}, or {@link #NONE}. */
  public int getOrdinal(int document, boolean isHighest) {
    int entry = document < entries.length ? entries[document] : 0;
    if (entry < 0 && isHighest) {
      return listNodes[~entry];
    }
    while (entry < 0) {
      entry = listNodes[~entry + 1];
    }
    return entry - 1;
  }

  /** Passes the distinct ordinals of {@code document} to {@code consumer}, in descending order. */
  public void visitOrdinals(int document, IntConsumer consumer) {
    int entry = document < entries.length ? entries[document] : 0;
    for (; entry < 0; entry = listNodes[~entry + 1]) {
      consumer.accept(listNodes[~entry]);
    }
    if (entry > 0) {
      consumer.accept(entry - 1);
    }
  }

  @Override
  public long getMemoryBytes() {
    return termBytes.length
        + ((long) termStarts.length + entries.length + listNodes.length) * Integer.BYTES;
  }

  /** Reads every posting of the field once. */
  private static final class Inverter implements LeafKey.Loader<KeywordOrdinals> {
    private static final int POSTINGS_PER_STEP = 8192;
    private static final int POSTINGS_PER_TERM = 32;

    private final TermsEnum termsEnum;
    private final int[] entries;
    private final BytesRefBuilder termBytes = new BytesRefBuilder();
    private final IntArrayList termStarts = IntArrayList.of(0);
    private final IntArrayList listNodes = new IntArrayList();
    private @Nullable PostingsEnum postings;

    Inverter(TermsEnum termsEnum, int maxDocument) {
      this.termsEnum = termsEnum;
      this.entries = new int[maxDocument];
    }

    @Override
    public @Nullable KeywordOrdinals advance() throws IOException {
      int budget = POSTINGS_PER_STEP;
      while (budget-- > 0) {
        int document = postings == null ? DocIdSetIterator.NO_MORE_DOCS : postings.nextDoc();
        if (document != DocIdSetIterator.NO_MORE_DOCS) {
          addOrdinal(document, termStarts.size() - 2);
          continue;
        }
        BytesRef term = termsEnum.next();
        if (term == null) {
          return new KeywordOrdinals(
              termBytes.bytes(), termStarts.toIntArray(), entries, listNodes.toIntArray());
        }
        termBytes.append(term);
        termStarts.add(termBytes.length());
        postings = termsEnum.postings(postings, PostingsEnum.NONE);
        budget -= POSTINGS_PER_TERM;
      }
      return null;
    }

    private void addOrdinal(int document, int ordinal) {
      if (entries[document] == 0) {
        entries[document] = ordinal + 1;
      } else {
        listNodes.add(ordinal);
        listNodes.add(entries[document]);
        entries[document] = ~(listNodes.size() - 2);
      }
    }
  }
}
