package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.ordinals.StoredOrdinals;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.GradualValue;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BytesRef;

/**
 * Reads a segment's {@link StoredOrdinals}, without the updates in place. Each read verifies a
 * checksum, so a field that searches keep using gets a faster copy on the heap if the cache has
 * room. Thread-safe.
 */
public record MappedOrdinals(StoredOrdinals stored) implements TermOrdinals {
  private record CopyKey(String field) implements CacheKey<GradualValue<KeywordOrdinals>> {
    @Override
    public long getMemoryBytes() {
      return 0;
    }
  }

  /** Returns the copy of {@code stored} if it is complete, or else continues it for a few steps. */
  static TermOrdinals openOrdinals(LeafContext context, String field, StoredOrdinals stored) {
    CopyKey key = new CopyKey(field);
    GradualValue<KeywordOrdinals> copy = context.findOptionalValue(key);
    if (copy == null && context.isRecurring(key)) {
      startCopy(context, key, stored);
    }
    KeywordOrdinals complete = copy == null ? null : copy.findValue();
    return complete != null ? complete : new MappedOrdinals(stored);
  }

  /** A copy has bits for every document, so that of a sparse field takes only idle capacity. */
  private static void startCopy(LeafContext context, CopyKey key, StoredOrdinals stored) {
    long byteCount = KeywordOrdinals.Copier.computeMemoryBytes(stored);
    if (!stored.getCounts().isSparse() && context.hasRoomForBuiltValue(byteCount)) {
      context.putBuiltValue(key, createCopy(context, stored, byteCount));
    } else if (context.hasSpareCapacity(key, byteCount)) {
      context.putOptionalValue(key, createCopy(context, stored, byteCount));
    }
  }

  private static GradualValue<KeywordOrdinals> createCopy(
      LeafContext context, StoredOrdinals stored, long byteCount) {
    return new GradualValue<>(
        new KeywordOrdinals.Copier(
            stored,
            context.supplyInBackground(() -> KeywordOrdinals.Copier.allocateArrays(stored))),
        byteCount);
  }

  @Override
  public boolean isMultiValued() {
    return stored.getCounts().isMultiValued();
  }

  @Override
  public int getTermCount() {
    return stored.getField().getTermCount();
  }

  @Override
  public BytesRef getTerm(int ordinal, BytesRef result) {
    BytesRef term = stored.getField().readTermAt(ordinal);
    result.bytes = term.bytes;
    result.offset = term.offset;
    result.length = term.length;
    return result;
  }

  @Override
  public void gatherIds(int[] documents, int count, int[] ids) {
    stored.gatherOrdinals(documents, count, ids);
  }

  @Override
  public int findOrdinal(BytesRef term) {
    return stored.getField().findTermRank(term);
  }

  @Override
  public int getOrdinal(int document, boolean isHighest) {
    IntArrayList ordinals = readOrdinals(document);
    return ordinals.isEmpty() ? NONE : ordinals.getInt(isHighest ? ordinals.size() - 1 : 0);
  }

  @Override
  public void visitOrdinals(int document, IntConsumer consumer) {
    IntArrayList ordinals = readOrdinals(document);
    for (int i = ordinals.size() - 1; i >= 0; i--) {
      consumer.accept(ordinals.getInt(i));
    }
  }

  private IntArrayList readOrdinals(int document) {
    // A batch of documents can have millions of values.
    CurrentTask.pollPreemption();
    IntArrayList ordinals = new IntArrayList();
    stored.readOrdinals(document, ordinals);
    return ordinals;
  }
}
