package com.kavra.search.engine.postings;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of {@link SegmentPostings}, one field after another and one term at a time.
 * Confined to one background thread.
 */
public final class PostingsWriter implements Closeable {
  /** The field between {@link #startField} and {@link #finishField}. */
  private record OpenField(
      int ordinal,
      FieldLayout layout,
      long lengthsOffset,
      int lengthBits,
      IntUnaryOperator normByDocument,
      Bm25 bm25,
      TermDictionaryWriter dictionary) {}

  private final int maxDocument;
  private final IndexOutput termsFile;
  private final IndexOutput postingsFile;
  private final PostingsOutput terms;
  private final PostingsOutput postings;
  private final List<StoredField.Description> descriptions = new ArrayList<>();
  private @Nullable OpenField openField;

  private PostingsWriter(int maxDocument, IndexOutput termsFile, IndexOutput postingsFile) {
    this.maxDocument = maxDocument;
    this.termsFile = termsFile;
    this.postingsFile = postingsFile;
    this.terms = new PostingsOutput(termsFile);
    this.postings = new PostingsOutput(postingsFile);
  }

  /** Creates the files of a segment of {@code maxDocument} documents and tombstones. */
  public static PostingsWriter create(Directory directory, String baseName, int maxDocument)
      throws IOException {
    IndexOutput termsFile =
        SegmentPostings.TERMS_FORMAT.createOutput(
            directory, baseName + "." + SegmentPostings.TERMS_EXTENSION);
    try {
      return new PostingsWriter(
          maxDocument,
          termsFile,
          SegmentPostings.POSTINGS_FORMAT.createOutput(
              directory, baseName + "." + SegmentPostings.POSTINGS_EXTENSION));
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(termsFile);
      throw e;
    }
  }

  /** Completes the files. Without it, {@link #close} leaves them unreadable. */
  public void finish() throws IOException {
    long descriptionsOffset = terms.getOffset();
    for (StoredField.Description description : descriptions) {
      description.writeTo(terms);
    }
    terms.writeLong(descriptionsOffset);
    terms.flush();
    postings.flush();
    CodecUtil.writeFooter(termsFile);
    CodecUtil.writeFooter(postingsFile);
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(termsFile, postingsFile);
  }

  /**
   * Starts a field that at least one document has.
   *
   * @param storedLengths each document's token count plus 1, or 0 if it lacks the field
   */
  void startField(int ordinal, int[] storedLengths, boolean hasPositions) throws IOException {
    long documentCount = 0;
    long tokenCount = 0;
    byte[] norms = new byte[maxDocument];
    for (int document = 0; document < maxDocument; document++) {
      int length = Math.max(0, storedLengths[document] - 1);
      documentCount += storedLengths[document] == 0 ? 0 : 1;
      tokenCount += length;
      norms[document] = (byte) Bm25.encodeLength(length);
    }
    long lengthsOffset = postings.getOffset();
    int lengthBits = PackedInts.computeBitWidth(storedLengths, maxDocument);
    postings.writePacked(storedLengths, maxDocument, lengthBits);
    Bm25 bm25 = new Bm25(documentCount, tokenCount);
    openField =
        new OpenField(
            ordinal,
            new FieldLayout(maxDocument, hasPositions, bm25.getAverageLength()),
            lengthsOffset,
            lengthBits,
            document -> Byte.toUnsignedInt(norms[document]),
            bm25,
            new TermDictionaryWriter(terms));
  }

  /** Adds the next term in byte order. {@code buffer} has documents, in ascending order. */
  void addTerm(BytesRef term, PostingsBuffer buffer) throws IOException {
    OpenField field = requireNonNull(openField);
    field.dictionary.addTerm(term, buffer.size, postings.getOffset());
    ImpactTiers tiers =
        field.layout.hasPositions()
            ? buffer.buildTiers(field.normByDocument, field.bm25)
            : ImpactTiers.UNBOUNDED;
    StoredPostings.write(buffer, tiers, field.layout, postings);
  }

  void finishField() throws IOException {
    OpenField field = requireNonNull(openField);
    openField = null;
    descriptions.add(
        new StoredField.Description(
            field.ordinal,
            field.layout,
            field.lengthsOffset,
            field.lengthBits,
            field.dictionary.finishDictionary()));
  }
}
