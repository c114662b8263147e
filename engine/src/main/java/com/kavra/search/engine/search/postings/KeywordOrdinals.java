package com.kavra.search.engine.search.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.ordinals.StoredOrdinals;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The ordinals of a keyword field's postings, without the updates in place that {@link
 * TermOrdinals#loadOrdinals} adds. Immutable.
 */
public final class KeywordOrdinals implements LeafValue, TermOrdinals {
  private static final KeywordOrdinals EMPTY =
      new KeywordOrdinals(
          new byte[0], new int[] {0}, new PackedEntries(0), new int[0], /* slots= */ null);

  private final byte[] termBytes;
  private final int[] termStarts;

  /**
   * For each document, 0 for no value, 1 plus the only ordinal, or the complement of a list index.
   */
  private final PackedEntries entries;

  /** List nodes of two elements: an ordinal, and the entry for the document's lower ordinals. */
  private final int[] listNodes;

  /** If present, {@link #entries} is indexed by these and not by document. */
  private final @Nullable MemberSlots slots;

  /** The key of a field's ordinals. */
  public record Key(String field) implements LeafKey<KeywordOrdinals> {
    @Override
    public StepwiseBuilder<KeywordOrdinals> createLoader(LeafContext context) {
      Leaf leaf = context.getLeaf();
      FieldTerms terms = leaf.getTerms(field);
      return terms == null ? _ -> EMPTY : new Inverter(terms.openIterator(), leaf.getMaxDocument());
    }

    @Override
    public boolean isSharedIn(String level) {
      return true;
    }

    @Override
    public Class<KeywordOrdinals> getValueType() {
      return KeywordOrdinals.class;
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

  private KeywordOrdinals(
      byte[] termBytes,
      int[] termStarts,
      PackedEntries entries,
      int[] listNodes,
      @Nullable MemberSlots slots) {
    this.slots = slots;
    this.termBytes = termBytes;
    this.termStarts = termStarts;
    this.entries = entries;
    this.listNodes = listNodes;
  }

  @Override
  public boolean isMultiValued() {
    return listNodes.length > 0;
  }

  @Override
  public int getTermCount() {
    return termStarts.length - 1;
  }

  @Override
  public BytesRef getTerm(int ordinal, BytesRef result) {
    result.bytes = termBytes;
    result.offset = termStarts[ordinal];
    result.length = termStarts[ordinal + 1] - result.offset;
    return result;
  }

  @Override
  public void gatherIds(int[] documents, int count, int[] ids) {
    if (slots == null) {
      entries.gatherDecremented(documents, count, ids);
      return;
    }
    for (int i = 0; i < count; i++) {
      ids[i] = slots.getSlot(documents[i]);
    }
    entries.gatherDecremented(ids, count, ids);
  }

  @Override
  public int findOrdinal(BytesRef term) {
    BytesRef candidate = new BytesRef();
    int low = 0;
    int high = getTermCount() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = getTerm(middle, candidate).compareTo(term);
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

  @Override
  public int getOrdinal(int document, boolean isHighest) {
    int entry = getEntry(document);
    if (entry < 0 && isHighest) {
      return listNodes[~entry];
    }
    while (entry < 0) {
      entry = listNodes[~entry + 1];
    }
    return entry - 1;
  }

  @Override
  public void visitOrdinals(int document, IntConsumer consumer) {
    int entry = getEntry(document);
    if (entry < 0) {
      // A batch of documents can have millions of values.
      CurrentTask.pollPreemption();
    }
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
        + entries.getMemoryBytes()
        + (slots == null ? 0 : slots.getMemoryBytes())
        + ((long) termStarts.length + listNodes.length) * Integer.BYTES;
  }

  private int getEntry(int document) {
    return entries.get(slots == null ? document : slots.getSlot(document));
  }

  /** Sets the entry of a document after all earlier ones. */
  private void appendEntry(int document, int entry) {
    if (entry != 0) {
      entries.set(slots == null ? document : slots.addMember(document), entry);
    }
  }

  /**
   * Copies stored ordinals into arrays of their final size, and waits for no allocation of those.
   */
  static final class Copier implements StepwiseBuilder<KeywordOrdinals> {
    /** Below this share of the documents, only those with a value have an entry. */
    private static final int INVERSE_MAX_SLOT_SHARE = 4;

    private static final int TERMS_PER_STEP = 512;
    private static final int DOCUMENTS_PER_STEP = 8192;

    /** Multi-valued documents are read one by one, at this multiple of the cost. */
    private static final int LIST_COST_FACTOR = 8;

    private final StoredOrdinals stored;
    private final TermIterator terms;
    private final CompletableFuture<KeywordOrdinals> allocation;
    private int nextOrdinal;
    private int nextDocument;
    private int nextListIndex;

    /** {@code allocation} has the result of {@link #allocateArrays}. */
    Copier(StoredOrdinals stored, CompletableFuture<KeywordOrdinals> allocation) {
      this.allocation = allocation;
      this.stored = stored;
      this.terms = stored.getField().openIterator();
    }

    /** Clearing the entries of 38M documents takes up to 100 ms. */
    static KeywordOrdinals allocateArrays(StoredOrdinals stored) {
      StoredOrdinals.Counts counts = stored.getCounts();
      return new KeywordOrdinals(
          new byte[counts.termByteCount()],
          new int[stored.getField().getTermCount() + 1],
          PackedEntries.createUnreserved(countEntries(counts), getMaxEntry(stored)),
          new int[getListLength(counts)],
          hasSlots(counts) ? new MemberSlots(counts.maxDocument()) : null);
    }

    static long computeMemoryBytes(StoredOrdinals stored) {
      StoredOrdinals.Counts counts = stored.getCounts();
      return counts.termByteCount()
          + PackedEntries.computeMemoryBytes(countEntries(counts), getMaxEntry(stored))
          + (hasSlots(counts) ? MemberSlots.computeMemoryBytes(counts.maxDocument()) : 0)
          + (stored.getField().getTermCount() + 1L + getListLength(counts)) * Integer.BYTES;
    }

    private static boolean hasSlots(StoredOrdinals.Counts counts) {
      return counts.documentCount() < counts.maxDocument() / INVERSE_MAX_SLOT_SHARE;
    }

    private static int countEntries(StoredOrdinals.Counts counts) {
      return hasSlots(counts) ? counts.documentCount() + 1 : counts.maxDocument();
    }

    private static int getMaxEntry(StoredOrdinals stored) {
      return stored.getCounts().isMultiValued() ? -1 : stored.getField().getTermCount();
    }

    private static int getListLength(StoredOrdinals.Counts counts) {
      return 2 * (counts.valueCount() - counts.documentCount());
    }

    @Override
    public @Nullable KeywordOrdinals advance(Scratch scratch) {
      StoredOrdinals.Counts counts = stored.getCounts();
      if (!allocation.isDone()) {
        return null;
      }
      KeywordOrdinals copy = allocation.join();
      if (nextOrdinal < copy.getTermCount()) {
        copyTerms(copy);
      } else if (counts.isMultiValued()) {
        copyLists(copy, getStepEnd(DOCUMENTS_PER_STEP / LIST_COST_FACTOR));
      } else {
        copyEntries(copy, getStepEnd(DOCUMENTS_PER_STEP), scratch);
      }
      return nextDocument == counts.maxDocument() ? copy : null;
    }

    private int getStepEnd(int documentCount) {
      return nextDocument
          + Math.min(documentCount, stored.getCounts().maxDocument() - nextDocument);
    }

    private void copyTerms(KeywordOrdinals target) {
      for (int i = 0; i < TERMS_PER_STEP && nextOrdinal < target.getTermCount(); i++) {
        BytesRef term = requireNonNull(terms.nextTerm());
        int start = target.termStarts[nextOrdinal++];
        System.arraycopy(term.bytes, term.offset, target.termBytes, start, term.length);
        target.termStarts[nextOrdinal] = start + term.length;
      }
    }

    private void copyEntries(KeywordOrdinals target, int end, Scratch scratch) {
      int[] values = scratch.borrowInts();
      while (nextDocument < end) {
        int count = Math.min(Scratch.BATCH_SIZE, end - nextDocument);
        for (int i = 0; i < count; i++) {
          values[i] = nextDocument + i;
        }
        stored.gatherOrdinals(values, count, values);
        for (int i = 0; i < count; i++) {
          target.appendEntry(nextDocument++, values[i] + 1);
        }
      }
      scratch.release(values);
    }

    private void copyLists(KeywordOrdinals target, int end) {
      IntArrayList ordinals = new IntArrayList();
      for (; nextDocument < end; nextDocument++) {
        stored.readOrdinals(nextDocument, ordinals);
        int entry = ordinals.isEmpty() ? 0 : ordinals.getInt(0) + 1;
        for (int i = 1; i < ordinals.size(); i++, nextListIndex += 2) {
          target.listNodes[nextListIndex] = ordinals.getInt(i);
          target.listNodes[nextListIndex + 1] = entry;
          entry = ~nextListIndex;
        }
        target.appendEntry(nextDocument, entry);
      }
    }
  }

  /** Reads every posting of the field once. */
  private static final class Inverter implements StepwiseBuilder<KeywordOrdinals> {
    private static final int POSTINGS_PER_STEP = 8192;
    private static final int POSTINGS_PER_TERM = 32;

    private final TermIterator terms;
    private final PackedEntries entries;
    private final BytesRefBuilder termBytes = new BytesRefBuilder();
    private final IntArrayList termStarts = IntArrayList.of(0);
    private final IntArrayList listNodes = new IntArrayList();
    private DocumentSetReader postings = new DocumentSetReader(DocumentSet.getEmptySet());

    Inverter(TermIterator terms, int maxDocument) {
      this.terms = terms;
      this.entries = new PackedEntries(maxDocument);
    }

    @Override
    public @Nullable KeywordOrdinals advance(Scratch scratch) {
      int[] documents = scratch.borrowInts();
      boolean isComplete = readPostings(documents);
      scratch.release(documents);
      return isComplete
          ? new KeywordOrdinals(
              termBytes.bytes(),
              termStarts.toIntArray(),
              entries,
              listNodes.toIntArray(),
              /* slots= */ null)
          : null;
    }

    /** Reads some postings through {@code documents}, and returns whether they were the last. */
    private boolean readPostings(int[] documents) {
      int budget = POSTINGS_PER_STEP;
      while (budget > 0) {
        if (!postings.hasMore()) {
          BytesRef term = terms.nextTerm();
          if (term == null) {
            return true;
          }
          CurrentTask.reserveMemory(term.length + 2L * Integer.BYTES);
          termBytes.append(term);
          termStarts.add(termBytes.length());
          postings = new DocumentSetReader(terms.openPostings().getDocuments());
          budget -= POSTINGS_PER_TERM;
        }
        int count = postings.readBatch(documents);
        int oldNodeCount = listNodes.size();
        for (int i = 0; i < count; i++) {
          addOrdinal(documents[i], termStarts.size() - 2);
        }
        CurrentTask.reserveMemory((long) (listNodes.size() - oldNodeCount) * 2 * Integer.BYTES);
        budget -= count;
      }
      return false;
    }

    private void addOrdinal(int document, int ordinal) {
      int entry = entries.get(document);
      if (entry == 0) {
        entries.set(document, ordinal + 1);
      } else {
        listNodes.add(ordinal);
        listNodes.add(entry);
        entries.set(document, ~(listNodes.size() - 2));
      }
    }
  }
}
