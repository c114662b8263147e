package com.kavra.search.engine.postings.cooccurrence;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.postings.cooccurrence.CooccurrenceEncoder.EncodedIndex;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceFile.PartHeader;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceFile.Writer;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Divides the indexes of one field after another among the files of a format. Not thread-safe. */
final class CooccurrenceOutput implements Closeable {
  /** The step by which the indexes of a segment shrink, for each of its documents. */
  private static final long PART_BYTES_PER_DOCUMENT = 24;

  private final Directory directory;
  private final String baseName;
  private final CooccurrenceFormat format;
  private final List<FrequentTerm> keywords;
  private int nextPartNumber;
  private long finishedBytes;

  private @Nullable Writer file;

  /** The first term of the open part. */
  private int firstTermNumber;

  CooccurrenceOutput(
      Directory directory,
      String baseName,
      CooccurrenceFormat format,
      List<FrequentTerm> keywords,
      int firstPartNumber) {
    this.directory = directory;
    this.baseName = baseName;
    this.format = format;
    this.keywords = keywords;
    this.nextPartNumber = firstPartNumber;
  }

  /** Returns the most bytes that the files have if they are finished now. */
  long estimateBytes() {
    return finishedBytes + (file == null ? 0 : file.estimateBytes());
  }

  /**
   * Adds the index of the term with {@code number} and returns true, unless the files would then
   * exceed {@code maxBytes}.
   */
  boolean tryAddIndex(FieldPlan plan, int number, EncodedIndex index, long maxBytes)
      throws IOException {
    FrequentTerm term = plan.terms.get(number);
    long addedBytes =
        index.units().getOffset()
            + Writer.estimateEntryBytes(term)
            + 2 * Writer.MAX_FRAME_BYTES
            + (number == 0 ? keywords.stream().mapToLong(Writer::estimateEntryBytes).sum() : 0);
    if (estimateBytes() + addedBytes > maxBytes) {
      return false;
    }
    Writer writer = file == null ? createFile(number, keywords) : file;
    writer.addTerm(term, index);
    if (writer.estimateBytes() >= PART_BYTES_PER_DOCUMENT * plan.field.getMaxDocument()) {
      finishPart(plan, number + 1, /* isLast= */ number + 1 == plan.terms.size());
    }
    return true;
  }

  /** Records that a field can have no index, so that no later task tries again. */
  void addUnindexedField(FieldPlan plan) throws IOException {
    if (format == CooccurrenceFormat.PARTS) {
      Writer _ = createFile(plan.firstNumber, List.of());
      finishFile(new PartHeader(plan.ordinal, plan.firstNumber, 0, /* isLast= */ true, 0));
    }
  }

  /** Completes the open part, if there is one, whose terms end before {@code endNumber}. */
  void finishPart(FieldPlan plan, int endNumber, boolean isLast) throws IOException {
    if (format == CooccurrenceFormat.PARTS && file != null) {
      finishFile(
          new PartHeader(
              plan.ordinal,
              firstTermNumber,
              firstTermNumber == 0 ? keywords.size() : 0,
              isLast,
              plan.computePriority(endNumber - 1)));
    }
  }

  /** Completes the files. Without it, {@link #close} leaves the last one unreadable. */
  void finishFiles() throws IOException {
    if (format == CooccurrenceFormat.SINGLE_FILE) {
      // The format has no other record of a segment without indexes.
      Writer _ = file == null ? createFile(0, List.of()) : file;
      finishFile(/* header= */ null);
    }
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(file);
  }

  private Writer createFile(int termNumber, List<FrequentTerm> firstKeywords) throws IOException {
    String suffix = format == CooccurrenceFormat.PARTS ? Integer.toString(nextPartNumber++) : "";
    Writer writer =
        new Writer(directory, baseName + "." + CooccurrenceFormat.EXTENSION + suffix, format);
    file = writer;
    firstTermNumber = termNumber;
    if (termNumber == 0) {
      firstKeywords.forEach(writer::addKeyword);
    }
    return writer;
  }

  private void finishFile(@Nullable PartHeader header) throws IOException {
    try (Writer writer = requireNonNull(file)) {
      finishedBytes += writer.estimateBytes();
      file = null;
      writer.finishFile(header);
    }
  }
}
