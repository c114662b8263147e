package com.kavra.search.engine.postings;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;

/**
 * Writes the files of {@link SegmentPostings} from the fields of other leaves. No text is analyzed
 * again. It holds one term's postings at a time. Confined to one background thread.
 */
public final class PostingsWriter {
  private final int maxDocument;
  private final PostingsOutput terms;
  private final PostingsOutput postings;
  private final Runnable cancellationCheck;
  private final List<StoredField.Description> descriptions = new ArrayList<>();

  /** A field of one leaf. The documents of a field's inputs get ascending numbers, in order. */
  public record FieldInput(FieldTerms terms, FieldLengths lengths, DocumentMap documentMap) {}

  private PostingsWriter(
      int maxDocument, IndexOutput terms, IndexOutput postings, Runnable cancellationCheck) {
    this.maxDocument = maxDocument;
    this.terms = new PostingsOutput(terms);
    this.postings = new PostingsOutput(postings);
    this.cancellationCheck = cancellationCheck;
  }

  /**
   * Writes the index of a segment of {@code maxDocument} documents and tombstones.
   *
   * @param cancellationCheck called for each term; it throws to stop the work
   */
  public static void write(
      Directory directory,
      String baseName,
      int maxDocument,
      Map<Integer, List<FieldInput>> inputsByOrdinal,
      Runnable cancellationCheck)
      throws IOException {
    SegmentPostings.TERMS_FORMAT.write(
        directory,
        baseName + "." + SegmentPostings.TERMS_EXTENSION,
        terms ->
            SegmentPostings.POSTINGS_FORMAT.write(
                directory,
                baseName + "." + SegmentPostings.POSTINGS_EXTENSION,
                postings ->
                    new PostingsWriter(maxDocument, terms, postings, cancellationCheck)
                        .writeFields(inputsByOrdinal)));
  }

  private void writeFields(Map<Integer, List<FieldInput>> inputsByOrdinal) throws IOException {
    for (Map.Entry<Integer, List<FieldInput>> entry : inputsByOrdinal.entrySet()) {
      writeField(entry.getKey(), entry.getValue());
    }
    long descriptionsOffset = terms.getOffset();
    for (StoredField.Description description : descriptions) {
      description.writeTo(terms);
    }
    terms.writeLong(descriptionsOffset);
    terms.flush();
    postings.flush();
  }

  private void writeField(int ordinal, List<FieldInput> inputs) throws IOException {
    int[] storedLengths = mergeLengths(inputs);
    long documentCount = 0;
    long tokenCount = 0;
    byte[] norms = new byte[maxDocument];
    for (int document = 0; document < maxDocument; document++) {
      int length = Math.max(0, storedLengths[document] - 1);
      documentCount += storedLengths[document] == 0 ? 0 : 1;
      tokenCount += length;
      norms[document] = (byte) Bm25.encodeLength(length);
    }
    if (documentCount == 0) {
      return;
    }
    long lengthsOffset = postings.getOffset();
    int lengthBits = PackedInts.computeBitWidth(storedLengths, maxDocument);
    postings.writePacked(storedLengths, maxDocument, lengthBits);
    Bm25 bm25 = new Bm25(documentCount, tokenCount);
    boolean hasPositions = inputs.stream().anyMatch(input -> input.terms.hasPositions());
    FieldLayout layout = new FieldLayout(maxDocument, hasPositions, bm25.getAverageLength());
    descriptions.add(
        new StoredField.Description(
            ordinal, layout, lengthsOffset, lengthBits, writeTerms(inputs, layout, norms, bm25)));
  }

  /** Returns each document's token count plus 1, or 0 if it lacks the field. */
  private int[] mergeLengths(List<FieldInput> inputs) {
    int[] storedLengths = new int[maxDocument];
    for (FieldInput input : inputs) {
      for (int document = 0; document < input.documentMap.getInputCount(); document++) {
        int newNumber = input.documentMap.get(document);
        if (newNumber >= 0) {
          storedLengths[newNumber] = input.lengths.get(document) + 1;
        }
      }
    }
    return storedLengths;
  }

  private TermDictionary.Description writeTerms(
      List<FieldInput> inputs, FieldLayout layout, byte[] norms, Bm25 bm25) throws IOException {
    List<TermIterator> iterators =
        inputs.stream().map(input -> input.terms.openIterator()).toList();
    MergedTermIterator merged = new MergedTermIterator(iterators);
    TermDictionaryWriter dictionary = new TermDictionaryWriter(terms);
    PostingsBuffer buffer = new PostingsBuffer(layout.hasPositions());
    IntUnaryOperator normByDocument = document -> Byte.toUnsignedInt(norms[document]);
    for (BytesRef term = merged.nextTerm(); term != null; term = merged.nextTerm()) {
      cancellationCheck.run();
      buffer.clear();
      for (int match = 0; match < merged.getMatchCount(); match++) {
        int index = merged.getInputIndex(match);
        appendTerm(inputs.get(index), iterators.get(index), buffer);
      }
      if (buffer.size > 0) {
        dictionary.addTerm(term, buffer.size, postings.getOffset());
        ImpactTiers tiers =
            layout.hasPositions() ? buffer.buildTiers(normByDocument, bm25) : ImpactTiers.UNBOUNDED;
        StoredPostings.write(buffer, tiers, layout, postings);
      }
    }
    return dictionary.finishDictionary();
  }

  /** Appends the selected postings of the term on which {@code iterator} is positioned. */
  private static void appendTerm(FieldInput input, TermIterator iterator, PostingsBuffer buffer) {
    // A buffer chunk has to decode every position of a term anyway.
    if (input.documentMap.isSparse() && input.terms instanceof StoredField) {
      buffer.appendSelectedPostings(iterator.openPostings(), input.documentMap);
    } else {
      int oldSize = buffer.size;
      int oldRepeatingCount = buffer.repeatingCount;
      iterator.readPostings(buffer);
      buffer.renumberDocuments(oldSize, oldRepeatingCount, input.documentMap);
    }
  }
}
