package com.kavra.search.engine.postings;

import com.kavra.search.engine.permutation.DocumentPermutation;
import com.kavra.search.engine.permutation.DocumentPermutation.OutputRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Reads the postings of some leaves once, renumbers them, and passes them to the {@link
 * PostingsWriter} of each output. No text is analyzed again. It holds one term's postings at a
 * time. Confined to one background thread.
 */
public final class PostingsMerger {
  /** A field of the permutation's input with {@code inputIndex}. */
  public record FieldInput(int inputIndex, FieldTerms terms, FieldLengths lengths) {}

  private final DocumentPermutation permutation;
  private final List<OutputRange> outputs;
  private final List<PostingsWriter> writers;
  private final Runnable cancellationCheck;

  /** By rank, the norms of the current term's documents. */
  private int[] norms = {};

  /**
   * Creates a merger.
   *
   * @param writers one for each output of {@code permutation}
   * @param cancellationCheck called for each term; it throws to stop the work
   */
  public PostingsMerger(
      DocumentPermutation permutation, List<PostingsWriter> writers, Runnable cancellationCheck) {
    this.permutation = permutation;
    this.outputs = permutation.getOutputs();
    this.writers = writers;
    this.cancellationCheck = cancellationCheck;
  }

  /** Writes the field with {@code ordinal} to every output in which a document has it. */
  public void mergeField(int ordinal, List<FieldInput> inputs) throws IOException {
    boolean hasPositions = inputs.stream().anyMatch(input -> input.terms.hasPositions());
    int[] storedLengths = mergeLengths(inputs);
    boolean[] isStarted = startField(ordinal, storedLengths, hasPositions);
    mergeTerms(inputs, hasPositions, new PostingKeys(storedLengths.length, storedLengths));
    for (int index = 0; index < writers.size(); index++) {
      if (isStarted[index]) {
        writers.get(index).finishField();
      }
    }
  }

  /** Returns whether each output has the field. */
  private boolean[] startField(int ordinal, int[] allLengths, boolean hasPositions)
      throws IOException {
    boolean[] isStarted = new boolean[outputs.size()];
    for (int index = 0; index < outputs.size(); index++) {
      OutputRange output = outputs.get(index);
      int[] storedLengths =
          outputs.size() == 1
              ? allLengths
              : Arrays.copyOfRange(allLengths, output.start(), output.getEnd());
      isStarted[index] = Arrays.stream(storedLengths).anyMatch(length -> length != 0);
      if (isStarted[index]) {
        writers.get(index).startField(ordinal, storedLengths, hasPositions);
      }
    }
    return isStarted;
  }

  /** Returns each document's token count plus 1, or 0 if it lacks the field. */
  private int[] mergeLengths(List<FieldInput> inputs) {
    int[] storedLengths = new int[permutation.getDocumentCount()];
    for (FieldInput input : inputs) {
      int[] newNumbers = permutation.getNewNumbers(input.inputIndex);
      int[] lengths = new int[newNumbers.length];
      input.lengths.copyLengths(0, lengths, lengths.length);
      for (int document = 0; document < newNumbers.length; document++) {
        if (newNumbers[document] != DocumentPermutation.SKIPPED) {
          storedLengths[newNumbers[document]] = lengths[document] + 1;
        }
      }
    }
    return storedLengths;
  }

  private void mergeTerms(List<FieldInput> inputs, boolean hasPositions, PostingKeys keys)
      throws IOException {
    List<TermIterator> iterators =
        inputs.stream().map(input -> input.terms.openIterator()).toList();
    List<DocumentMap> documentMaps =
        inputs.stream()
            .map(
                input ->
                    new DocumentMap(
                        permutation.getNewNumbers(input.inputIndex), input.lengths, keys))
            .toList();
    MergedTermIterator merged = new MergedTermIterator(iterators);
    PostingsSorter sorter = new PostingsSorter(keys);
    PostingsBuffer buffer = new PostingsBuffer(hasPositions);
    PostingsBuffer slice = new PostingsBuffer(hasPositions);
    for (BytesRef term = merged.nextTerm(); term != null; term = merged.nextTerm()) {
      cancellationCheck.run();
      buffer.clear();
      for (int match = 0; match < merged.getMatchCount(); match++) {
        int index = merged.getInputIndex(match);
        appendTerm(inputs.get(index), iterators.get(index), documentMaps.get(index), buffer);
      }
      sorter.sortPostings(buffer);
      norms = ArrayUtil.growNoCopy(norms, buffer.size);
      keys.decodeNorms(buffer.documents, buffer.size, norms);
      keys.decodeDocuments(buffer.documents, buffer.size);
      keys.decodeDocuments(buffer.repeatingDocuments, buffer.repeatingCount);
      if (outputs.size() > 1) {
        splitTerm(term, buffer, slice);
      } else if (buffer.size > 0) {
        writers.getFirst().addTerm(term, buffer, norms, 0);
      }
    }
  }

  /** Appends the selected postings of the term on which {@code iterator} is positioned. */
  private static void appendTerm(
      FieldInput input, TermIterator iterator, DocumentMap documentMap, PostingsBuffer buffer) {
    // A buffer chunk has to decode every position of a term anyway.
    if (documentMap.isSparse() && input.terms instanceof StoredField) {
      buffer.appendSelectedPostings(iterator.openPostings(), documentMap);
    } else {
      int oldSize = buffer.size;
      int oldRepeatingCount = buffer.repeatingCount;
      iterator.readPostings(buffer);
      buffer.renumberDocuments(oldSize, oldRepeatingCount, documentMap);
    }
  }

  /** Passes each output its range of the sorted {@code postings}, by way of {@code slice}. */
  private void splitTerm(BytesRef term, PostingsBuffer postings, PostingsBuffer slice)
      throws IOException {
    int rank = 0;
    int repeatRank = 0;
    for (int index = 0; rank < postings.size; index++) {
      OutputRange output = outputs.get(index);
      if (postings.documents[rank] < output.getEnd()) {
        slice.clear();
        int firstRank = rank;
        rank = copyDocuments(postings, firstRank, output, slice);
        repeatRank = copyRepeats(postings, repeatRank, output, slice);
        writers.get(index).addTerm(term, slice, norms, firstRank);
      }
    }
  }

  /** Copies the documents of {@code output}, which start at {@code from}, and returns their end. */
  private static int copyDocuments(
      PostingsBuffer source, int from, OutputRange output, PostingsBuffer target) {
    int to = findRank(source.documents, from, source.size, output.getEnd());
    target.reserveDocuments(to - from);
    for (int rank = from; rank < to; rank++) {
      target.appendDocument(source.documents[rank] - output.start(), source.firstPositions[rank]);
    }
    return to;
  }

  /** Like {@link #copyDocuments}, for the repeating documents and their later positions. */
  private static int copyRepeats(
      PostingsBuffer source, int from, OutputRange output, PostingsBuffer target) {
    int to = findRank(source.repeatingDocuments, from, source.repeatingCount, output.getEnd());
    int positionsStart = source.laterStarts[from];
    int positionCount = source.laterStarts[to] - positionsStart;
    target.repeatingCount = to - from;
    target.repeatingDocuments = ArrayUtil.grow(target.repeatingDocuments, to - from);
    target.laterStarts = ArrayUtil.grow(target.laterStarts, to - from + 1);
    target.laterPositions = ArrayUtil.grow(target.laterPositions, positionCount);
    for (int rank = from; rank < to; rank++) {
      target.repeatingDocuments[rank - from] = source.repeatingDocuments[rank] - output.start();
      target.laterStarts[rank - from + 1] = source.laterStarts[rank + 1] - positionsStart;
    }
    System.arraycopy(
        source.laterPositions, positionsStart, target.laterPositions, 0, positionCount);
    return to;
  }

  /** Returns the first index from {@code from} whose document is at least {@code document}. */
  private static int findRank(int[] documents, int from, int to, int document) {
    int index = Arrays.binarySearch(documents, from, to, document);
    return index < 0 ? -index - 1 : index;
  }
}
