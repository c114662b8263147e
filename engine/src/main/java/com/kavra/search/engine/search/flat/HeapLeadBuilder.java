package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.forward.Signatures;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.cooccurrence.ScoreClass;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Builds a {@link HeapLead} from a term's postings and the signatures of its documents. */
final class HeapLeadBuilder {
  private static final int INDEX_BITS = 17;

  /** The most documents of a lead. One of this size takes about 2 ms to build. */
  static final int MAX_SIZE = 1 << (INDEX_BITS - 1);

  /** The decoded postings, the signatures and the sort keys. */
  private static final long BYTES_PER_DOCUMENT = 16;

  /** Stands for any frequency of the lead from this one on. */
  private static final int MAX_LEAD_FREQUENCY = 8;

  /** The bits of a signature above its filter. With the lead's frequency, they give the class. */
  private static final int BOUND_BITS = Long.SIZE - Signatures.FILTER_BITS;

  /** The order of the runs affects only speed, so one function serves all fields. */
  private static final Bm25 TYPICAL_FUNCTION =
      new Bm25(/* documentCount= */ 1, /* tokenCount= */ 12);

  /** All class codes, from the highest bound. */
  private static final int[] CODES_BY_RANK = listCodesBestFirst();

  private static final int[] RANKS_BY_CODE = new int[CODES_BY_RANK.length];

  static {
    for (int rank = 0; rank < CODES_BY_RANK.length; rank++) {
      RANKS_BY_CODE[CODES_BY_RANK[rank]] = rank;
    }
  }

  private HeapLeadBuilder() {}

  /** Returns the lead of {@code term}, which has at most {@link #MAX_SIZE} documents. */
  static HeapLead buildLead(DecodedTerm term, FieldIndex field, LeafContext context) {
    int size = term.documents().length;
    CurrentTask.reserveMemory(BYTES_PER_DOCUMENT * size);
    long[] signatures = readSignatures(term.documents(), field, context);
    int[] sortKeys = computeSortKeys(term, signatures);
    Arrays.sort(sortKeys);
    CurrentTask.pollPreemption();
    HeapLead lead = createLead(term.documents(), signatures, sortKeys);
    CurrentTask.releaseMemory(BYTES_PER_DOCUMENT * size);
    return lead;
  }

  private static long[] readSignatures(int[] documents, FieldIndex field, LeafContext context) {
    long[] signatures = new long[documents.length];
    Scratch scratch = Scratch.getForThread();
    int[] batch = scratch.borrowInts();
    long[] batchSignatures = scratch.borrowLongs();
    for (int start = 0; start < documents.length; start += Scratch.BATCH_SIZE) {
      CurrentTask.pollPreemption();
      int count = Math.min(Scratch.BATCH_SIZE, documents.length - start);
      System.arraycopy(documents, start, batch, 0, count);
      field.gatherSignatures(batch, count, batchSignatures, context);
      System.arraycopy(batchSignatures, 0, signatures, start, count);
    }
    scratch.release(batchSignatures);
    scratch.release(batch);
    return signatures;
  }

  /** Returns for each document the rank of its class above its index. */
  private static int[] computeSortKeys(DecodedTerm term, long[] signatures) {
    int[] keys = new int[signatures.length];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = computeSortKey(/* leadFrequency= */ 1, signatures[index], index);
    }
    int[] repeating = term.repeatingDocuments();
    for (int i = 0, index = 0; i < repeating.length; i++) {
      while (term.documents()[index] != repeating[i]) {
        index++;
      }
      keys[index] = computeSortKey(term.getRepeatedFrequency(i), signatures[index], index);
    }
    return keys;
  }

  private static int computeSortKey(int leadFrequency, long signature, int index) {
    int code =
        (Math.min(leadFrequency, MAX_LEAD_FREQUENCY) - 1) << BOUND_BITS
            | (int) (signature >>> Signatures.FILTER_BITS);
    return RANKS_BY_CODE[code] << INDEX_BITS | index;
  }

  private static HeapLead createLead(int[] documents, long[] signatures, int[] sortKeys) {
    int size = documents.length;
    int wordCount = DocumentSet.countWords(size);
    int[] sortedDocuments = new int[size];
    long[] slices = new long[Signatures.FILTER_BITS * wordCount];
    Scratch scratch = Scratch.getForThread();
    long[] block = scratch.borrowLongs();
    for (int word = 0; word < wordCount; word++) {
      int count = Math.min(Long.SIZE, size - word * Long.SIZE);
      for (int i = 0; i < count; i++) {
        int index = sortKeys[word * Long.SIZE + i] & ((1 << INDEX_BITS) - 1);
        sortedDocuments[word * Long.SIZE + i] = documents[index];
        block[i] = signatures[index];
      }
      Arrays.fill(block, count, Long.SIZE, 0);
      transposeBits(block);
      for (int bit = 0; bit < Signatures.FILTER_BITS; bit++) {
        slices[bit * wordCount + word] = block[bit];
      }
    }
    scratch.release(block);
    IntArrayList runClasses = new IntArrayList();
    IntArrayList runEnds = new IntArrayList();
    for (int position = 0; position < size; position++) {
      int rank = sortKeys[position] >>> INDEX_BITS;
      if (position + 1 == size || sortKeys[position + 1] >>> INDEX_BITS != rank) {
        runClasses.add(decodeClass(CODES_BY_RANK[rank]));
        runEnds.add(position + 1);
      }
    }
    return new HeapLead(
        sortedDocuments, size, runClasses.toIntArray(), runEnds.toIntArray(), slices);
  }

  /** Exchanges bit i of word j with bit j of word i, in the first 64 of {@code words}. */
  private static void transposeBits(long[] words) {
    long mask = 0xFFFFFFFFL;
    for (int width = Integer.SIZE; width > 0; width >>>= 1, mask ^= mask << width) {
      for (int i = 0; i < Long.SIZE; i = (i + width + 1) & ~width) {
        long difference = (words[i] >>> width ^ words[i + width]) & mask;
        words[i] ^= difference << width;
        words[i + width] ^= difference;
      }
    }
  }

  private static int decodeClass(int code) {
    long signature = (long) code << Signatures.FILTER_BITS;
    int leadFrequency = (code >>> BOUND_BITS) + 1;
    int otherFrequency = Signatures.getMaxFrequency(signature);
    int norm = Signatures.getMinNorm(signature);
    boolean isBounded = leadFrequency < MAX_LEAD_FREQUENCY;
    return Lead.packClass(
            isBounded ? leadFrequency : Lead.UNBOUNDED_FREQUENCY,
            otherFrequency < Signatures.MAX_FREQUENCY ? otherFrequency : Lead.UNBOUNDED_FREQUENCY,
            norm)
        | (isBounded && norm < Signatures.MAX_NORM ? Lead.EXACT_FLAG : 0);
  }

  private static int[] listCodesBestFirst() {
    float[] bounds = new float[MAX_LEAD_FREQUENCY << BOUND_BITS];
    for (int code = 0; code < bounds.length; code++) {
      int scoreClass = decodeClass(code);
      int norm = Lead.getNorm(scoreClass);
      bounds[code] =
          TYPICAL_FUNCTION.getUnitScore(Lead.getLeadFrequency(scoreClass), norm)
              + ScoreClass.OTHER_WEIGHT
                  * TYPICAL_FUNCTION.getUnitScore(Lead.getOtherFrequency(scoreClass), norm);
    }
    int[] codes = IntStream.range(0, bounds.length).toArray();
    IntArrays.stableSort(codes, (first, second) -> Float.compare(bounds[second], bounds[first]));
    return codes;
  }
}
