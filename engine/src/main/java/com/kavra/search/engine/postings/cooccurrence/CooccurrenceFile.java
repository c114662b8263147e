package com.kavra.search.engine.postings.cooccurrence;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex.Location;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * One {@linkplain CheckedFile checked file} of co-occurrence indexes. After the indexes comes its
 * trailer. That of a part starts with a {@link PartHeader}, and then has the field ordinal and the
 * bytes of each keyword value that it numbers. In both formats an entry for each term follows: its
 * field ordinal, its bytes and its {@link Location}. Immutable.
 *
 * @param header null in {@link CooccurrenceFormat#SINGLE_FILE}
 */
record CooccurrenceFile(String extension, CheckedFile file, @Nullable PartHeader header) {
  /**
   * Describes a part.
   *
   * @param keywordCount the keyword values in this trailer; only a field's first part has any
   * @param isLast whether the field has no rarer term that could get an index
   * @param priority the {@link FieldPlan#computePriority} of its last term
   */
  record PartHeader(
      int fieldOrdinal, int firstTermNumber, int keywordCount, boolean isLast, long priority) {
    void writeTo(RecordWriter output) {
      output.writeVarLong(fieldOrdinal);
      output.writeVarLong(firstTermNumber);
      output.writeVarLong(keywordCount);
      output.writeByte(isLast ? 1 : 0);
      output.writeVarLong(priority);
    }

    static PartHeader readFrom(RecordReader input) {
      return new PartHeader(
          input.readVarInt(),
          input.readVarInt(),
          input.readVarInt(),
          input.readByte() != 0,
          input.readVarLong());
    }
  }

  /** Writes one file. Not thread-safe. */
  static final class Writer implements Closeable {
    /** The most bytes of a record of the trailer, apart from its term. */
    private static final int MAX_ENTRY_BYTES = 40;

    /** The most bytes of the part's header, the footer, and the padding before the next index. */
    static final int MAX_FRAME_BYTES = 192;

    private final CooccurrenceFormat format;
    private final CheckedOutput output;
    private final List<Consumer<RecordWriter>> trailer = new ArrayList<>();
    private long trailerBytes;

    Writer(Directory directory, String fileName, CooccurrenceFormat format) throws IOException {
      this.format = format;
      this.output = new CheckedOutput(directory, fileName, format.getFileFormat());
    }

    /** Returns the most bytes that {@code term} adds to a trailer. */
    static int estimateEntryBytes(FrequentTerm term) {
      return term.text().length + MAX_ENTRY_BYTES;
    }

    /** Returns the most bytes that the file has if it is finished now. */
    long estimateBytes() {
      return output.getOffset() + trailerBytes + MAX_FRAME_BYTES;
    }

    /** Adds the keyword value with the next number, before any term. */
    void addKeyword(FrequentTerm value) {
      trailerBytes += estimateEntryBytes(value);
      trailer.add(record -> writeTerm(value, record));
    }

    /** Adds the term with the next number in its field. */
    void addTerm(FrequentTerm term, CooccurrenceEncoder.EncodedIndex index) throws IOException {
      Location location = index.location().withOffset(output.writeUnits(index.units()));
      trailerBytes += estimateEntryBytes(term);
      trailer.add(
          record -> {
            writeTerm(term, record);
            record.writeVarLong(location.offset());
            record.writeVarLong(location.size());
            record.writeVarLong(location.runsOffset());
            record.writeVarLong(location.directoryOffset());
            if (format == CooccurrenceFormat.PARTS) {
              record.writeVarLong(location.precisions());
            }
          });
    }

    /** Completes the file. Without it, {@link #close} leaves the file unreadable. */
    void finishFile(@Nullable PartHeader header) throws IOException {
      if (header != null) {
        trailer.addFirst(header::writeTo);
      }
      output.writeTrailer(trailer, Consumer::accept);
      output.finishFile();
    }

    @Override
    public void close() throws IOException {
      output.close();
    }

    private static void writeTerm(FrequentTerm term, RecordWriter record) {
      record.writeVarLong(term.fieldOrdinal());
      record.writeBytes(term.text());
    }
  }

  /**
   * Reads the trailer of {@code file}, and adds its terms to the {@code fields} by ordinal. The
   * earlier parts of its field must have been read.
   */
  static CooccurrenceFile readTrailer(
      String extension,
      CheckedFile file,
      CooccurrenceFormat format,
      IntFunction<FieldCooccurrences> fields) {
    Iterator<RecordReader> records = file.openTrailer();
    PartHeader header =
        format == CooccurrenceFormat.PARTS ? PartHeader.readFrom(records.next()) : null;
    if (header != null) {
      FieldCooccurrences field = fields.apply(header.fieldOrdinal);
      checkState(
          field.getTermCount() == header.firstTermNumber,
          "%s starts at term number %s, but the earlier parts have %s terms",
          file.name(),
          header.firstTermNumber,
          field.getTermCount());
      for (int i = 0; i < header.keywordCount; i++) {
        RecordReader record = records.next();
        field.addKeyword(record.readVarInt(), BytesRef.deepCopyOf(readTerm(record)));
      }
    }
    while (records.hasNext()) {
      RecordReader record = records.next();
      fields
          .apply(record.readVarInt())
          .addTerm(
              readTerm(record).utf8ToString(),
              file,
              new Location(
                  record.readVarLong(),
                  record.readVarInt(),
                  record.readVarInt(),
                  record.readVarInt(),
                  header == null ? Location.NO_TABLES : record.readVarInt()));
    }
    return new CooccurrenceFile(extension, file, header);
  }

  long getDiskBytes() {
    return file.bytes().byteSize();
  }

  private static BytesRef readTerm(RecordReader record) {
    BytesRef term = new BytesRef();
    record.readBytes(term);
    return term;
  }
}
