package com.kavra.search.engine.postings;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.LineInts;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of {@link SegmentPostings}, one field after another. Confined to one background
 * thread.
 */
public final class PostingsWriter implements Closeable {
  /** The field between {@link #startField} and {@link #finishField}. */
  private record OpenField(
      OutputField field, long lengthsOffset, TermDictionaryWriter dictionary) {}

  private final int maxDocument;
  private final CheckedOutput terms;
  private final CheckedOutput postings;
  private final List<StoredField.Description> descriptions = new ArrayList<>();
  private @Nullable OpenField openField;
  private int maxLaterPositionCount;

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
    terms.writeTrailer(descriptions, StoredField.Description::writeTo);
    terms.finishFile();
    postings.finishFile();
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(terms, postings);
  }

  /** Starts a field that at least one document has. */
  public void startField(OutputField field) throws IOException {
    maxLaterPositionCount = 0;
    openField =
        new OpenField(
            field, postings.getOffset(), new TermDictionaryWriter(terms, field.hashSeed()));
    LineInts.writeValues(field::getStoredLength, maxDocument, field.lengthBits(), postings);
  }

  /** Adds the next terms in byte order. */
  public void addTerms(EncodedTerms encoded) throws IOException {
    maxLaterPositionCount = Math.max(maxLaterPositionCount, encoded.getMaxLaterPositionCount());
    encoded.writeTo(requireNonNull(openField).dictionary, postings);
  }

  public void finishField() throws IOException {
    OpenField finished = requireNonNull(openField);
    openField = null;
    descriptions.add(
        new StoredField.Description(
            finished.field.ordinal(),
            finished.field.documentCount(),
            finished.field.layout(),
            finished.lengthsOffset,
            finished.field.lengthBits(),
            finished.dictionary.finishDictionary(),
            maxLaterPositionCount));
  }
}
