package com.kavra.search.engine.postings.signature;

import static com.kavra.search.engine.postings.signature.SignatureList.PAGE_SIZE;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.shorts.ShortArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link SignatureList}: a counting sort by class, and then a transposition of the
 * signatures.
 */
public final class SignatureListBuilder implements StepwiseBuilder<SignatureList> {
  private static final int BATCHES_PER_STEP = 8;

  private final DocumentSignatures signatures;
  private final FieldLengths lengths;
  private final int size;
  private final int sliceCount;
  private final DocumentSetReader documents;

  /** The batches that were counted and are not placed yet. */
  private final Queue<Batch> countedBatches = new ArrayDeque<>();

  /** By class, its size while documents are counted, and afterwards its next free position. */
  private final int[] classPositions = new int[ScoreClass.COUNT];

  private final List<SignatureList.Page> pages = new ArrayList<>();
  private final IntArrayList runStarts = IntArrayList.of(0);
  private final ShortArrayList runClasses = new ShortArrayList();
  private final int[][] documentPages;
  private int countedCount;
  private int slicedCount;

  private record Batch(int[] documents, short[] classes) {}

  /**
   * Creates a builder of the list of {@code documents}, with the lowest {@code sliceCount} bits.
   */
  public SignatureListBuilder(
      DocumentSet documents, DocumentSignatures signatures, FieldLengths lengths, int sliceCount) {
    this.signatures = signatures;
    this.lengths = lengths;
    this.size = documents.getSize();
    this.sliceCount = sliceCount;
    this.documents = new DocumentSetReader(documents);
    this.documentPages = new int[Math.ceilDiv(size, PAGE_SIZE)][];
  }

  @Override
  public @Nullable SignatureList advance(Scratch scratch) {
    for (int i = 0; i < BATCHES_PER_STEP && slicedCount < size; i++) {
      if (countedCount < size) {
        countBatch(scratch);
      } else if (!countedBatches.isEmpty()) {
        placeBatch(countedBatches.remove());
      } else {
        sliceBatch(scratch);
      }
    }
    return slicedCount < size
        ? null
        : new SignatureList(
            pages.toArray(SignatureList.Page[]::new),
            runStarts.toIntArray(),
            runClasses.toShortArray());
  }

  private void countBatch(Scratch scratch) {
    if (countedCount % PAGE_SIZE == 0) {
      documentPages[countedCount / PAGE_SIZE] = new int[Math.min(PAGE_SIZE, size - countedCount)];
    }
    int count = Math.min(Scratch.BATCH_SIZE, size - countedCount);
    Batch batch = new Batch(new int[count], new short[count]);
    countedCount += documents.readBatch(batch.documents);
    long[] batchSignatures = scratch.borrowLongs();
    int[] norms = scratch.borrowInts();
    signatures.gatherSignatures(batch.documents, 0, count, batchSignatures);
    lengths.gatherNorms(batch.documents, count, norms, scratch);
    for (int i = 0; i < count; i++) {
      batch.classes[i] = (short) ScoreClass.computeClass(batchSignatures[i], norms[i]);
      classPositions[batch.classes[i]]++;
    }
    scratch.release(norms);
    scratch.release(batchSignatures);
    countedBatches.add(batch);
    if (countedCount == size) {
      assignRuns();
    }
  }

  private void assignRuns() {
    int position = 0;
    for (int scoreClass = 0; scoreClass < classPositions.length; scoreClass++) {
      int classSize = classPositions[scoreClass];
      if (classSize > 0) {
        classPositions[scoreClass] = position;
        position += classSize;
        runStarts.add(position);
        runClasses.add((short) scoreClass);
      }
    }
  }

  private void placeBatch(Batch batch) {
    for (int i = 0; i < batch.documents.length; i++) {
      int position = classPositions[batch.classes[i]]++;
      documentPages[position / PAGE_SIZE][position % PAGE_SIZE] = batch.documents[i];
    }
  }

  private void sliceBatch(Scratch scratch) {
    int[] pageDocuments = documentPages[slicedCount / PAGE_SIZE];
    int start = slicedCount % PAGE_SIZE;
    if (start == 0) {
      long[][] slices = new long[sliceCount][];
      Arrays.setAll(slices, _ -> new long[DocumentSet.countWords(pageDocuments.length)]);
      pages.add(new SignatureList.Page(pageDocuments, slices));
    }
    int count = Math.min(Scratch.BATCH_SIZE, size - slicedCount);
    int wordCount = DocumentSet.countWords(count);
    long[] words = scratch.borrowLongs();
    signatures.gatherSignatures(pageDocuments, start, count, words);
    Arrays.fill(words, count, wordCount * Long.SIZE, 0);
    for (int word = 0; word < wordCount; word++) {
      transposeBits(words, word * Long.SIZE);
    }
    for (int bit = 0; bit < sliceCount; bit++) {
      long[] slice = pages.getLast().slices()[bit];
      for (int word = 0; word < wordCount; word++) {
        slice[start / Long.SIZE + word] = words[word * Long.SIZE + bit];
      }
    }
    scratch.release(words);
    slicedCount += count;
  }

  /** Transposes the matrix of the 64 words from {@code start}, by swapping ever smaller blocks. */
  private static void transposeBits(long[] words, int start) {
    long mask = 0xFFFF_FFFFL;
    for (int width = Integer.SIZE; width > 0; width /= 2, mask ^= mask << width) {
      for (int row = 0; row < Long.SIZE; row = (row + width + 1) & ~width) {
        long difference = (words[start + row] >>> width ^ words[start + row + width]) & mask;
        words[start + row] ^= difference << width;
        words[start + row + width] ^= difference;
      }
    }
  }
}
