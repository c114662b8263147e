package com.kavra.search.engine.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.ArrayUtil;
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
      int documentCount,
      FieldLayout layout,
      long lengthsOffset,
      int lengthBits,
      Bm25 bm25,
      TermDictionaryWriter dictionary,
      StoredPostings.Writer postings) {}

  private final int maxDocument;
  private final CheckedOutput terms;
  private final CheckedOutput postings;
  private final List<StoredField.Description> descriptions = new ArrayList<>();
  private @Nullable OpenField openField;
  private int maxLaterPositionCount;
  private float[] saturations = {};

  private PostingsWriter(int maxDocument, CheckedOutput terms, CheckedOutput postings) {
    this.maxDocument = maxDocument;
    this.terms = terms;
    this.postings = postings;
  }

  /** Creates the files of a segment of {@code maxDocument} documents and tombstones. */
  public static PostingsWriter create(Directory directory, String baseName, int maxDocument)
      throws IOException {
    CheckedOutput termsFile =
        new CheckedOutput(
            directory,
            baseName + "." + SegmentPostings.TERMS_EXTENSION,
            SegmentPostings.TERMS_FORMAT);
    try {
      return new PostingsWriter(
          maxDocument,
          termsFile,
          new CheckedOutput(
              directory,
              baseName + "." + SegmentPostings.POSTINGS_EXTENSION,
              SegmentPostings.POSTINGS_FORMAT));
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(termsFile);
      throw e;
    }
  }

  /** Completes the files. Without it, {@link #close} leaves them unreadable. */
  public void finish() throws IOException {
    long descriptionsOffset = terms.getOffset();
    RecordWriter record = new RecordWriter();
    for (StoredField.Description description : descriptions) {
      description.writeTo(record);
      terms.writePrefixedRecord(record);
    }
    record.writeLong(descriptionsOffset);
    terms.writeRecord(record);
    terms.finishFile();
    postings.finishFile();
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(terms, postings);
  }

  /**
   * Starts a field that at least one document has.
   *
   * @param storedLengths each document's token count plus 1, or 0 if it lacks the field
   */
  void startField(int ordinal, int[] storedLengths, boolean hasPositions) throws IOException {
    int documentCount = 0;
    long tokenCount = 0;

    for (int document = 0; document < maxDocument; document++) {
      int length = Math.max(0, storedLengths[document] - 1);
      documentCount += storedLengths[document] == 0 ? 0 : 1;
      tokenCount += length;
    }
    maxLaterPositionCount = 0;
    long lengthsOffset = postings.getOffset();
    int lengthBits = PackedInts.computeBitWidth(storedLengths, 0, maxDocument);
    LineInts.writeValues(storedLengths, maxDocument, lengthBits, postings);
    Bm25 bm25 = new Bm25(documentCount, tokenCount);
    FieldLayout layout = FieldLayout.create(maxDocument, hasPositions, bm25.getAverageLength());
    openField =
        new OpenField(
            ordinal,
            documentCount,
            layout,
            lengthsOffset,
            lengthBits,
            bm25,
            new TermDictionaryWriter(terms),
            new StoredPostings.Writer(layout, postings));
  }

  /**
   * Adds the next term in byte order. {@code buffer} has documents, in ascending order, and {@code
   * norms} from {@code normsOffset} on has a lower bound of the {@linkplain Bm25#encodeLength norm}
   * of each.
   */
  void addTerm(BytesRef term, PostingsBuffer buffer, int[] norms, int normsOffset)
      throws IOException {
    OpenField field = requireNonNull(openField);

    maxLaterPositionCount = Math.max(maxLaterPositionCount, buffer.getLaterPositionCount());
    RecordWriter record = field.dictionary.startTerm(term);
    if (InlinePostings.canStore(buffer)) {
      record.writeByte(buffer.size);
      InlinePostings.write(buffer, field.layout, record);
    } else {
      record.writeByte(0);
      ImpactTiers tiers =
          field.layout.hasPositions()
              ? buildTiers(buffer, norms, normsOffset, field.bm25)
              : ImpactTiers.UNBOUNDED;
      field.postings.writeTerm(buffer, tiers, record);
    }
    field.dictionary.finishTerm();
  }

  void finishField() throws IOException {
    OpenField field = requireNonNull(openField);
    openField = null;
    descriptions.add(
        new StoredField.Description(
            field.ordinal,
            field.documentCount,
            field.layout,
            field.lengthsOffset,
            field.lengthBits,
            field.dictionary.finishDictionary(),
            maxLaterPositionCount));
  }

  private ImpactTiers buildTiers(PostingsBuffer buffer, int[] norms, int normsOffset, Bm25 bm25) {
    saturations = ArrayUtil.grow(saturations, buffer.size);
    for (int rank = 0; rank < buffer.size; rank++) {
      saturations[rank] = bm25.computeSaturation(1, norms[normsOffset + rank]);
    }
    return buffer.buildTiers(saturations, bm25);
  }
}
