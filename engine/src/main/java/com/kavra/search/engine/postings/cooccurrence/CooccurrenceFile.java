package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The optional {@linkplain CheckedFile checked file} of a large segment that has its co-occurrence
 * indexes. After the indexes comes an {@link Entry} for each numbered term, and then the offset of
 * the first entry. Thread-safe.
 */
public final class CooccurrenceFile {
  public static final String EXTENSION = "cooccurrences";

  static final FileFormat FORMAT = new FileFormat("KavraCooccurrences", 1);

  private final CheckedFile file;
  private final long memoryBytes;
  private final Map<Integer, FieldCooccurrences> fieldsByOrdinal = new HashMap<>();

  /** The term with the next number in its field. */
  record Entry(int fieldOrdinal, BytesRef term, CooccurrenceIndex.Location location) {
    void writeTo(RecordWriter output) {
      output.writeVarLong(fieldOrdinal);
      output.writeBytes(term);
      output.writeVarLong(location.offset());
      output.writeVarLong(location.size());
      output.writeVarLong(location.runsOffset());
      output.writeVarLong(location.directoryOffset());
    }

    /** Returns an entry whose term is valid until {@code input} reads its next record. */
    static Entry readFrom(RecordReader input) {
      int fieldOrdinal = input.readVarInt();
      BytesRef term = new BytesRef();
      input.readBytes(term);
      return new Entry(
          fieldOrdinal,
          term,
          new CooccurrenceIndex.Location(
              input.readVarLong(), input.readVarInt(), input.readVarInt(), input.readVarInt()));
    }
  }

  private CooccurrenceFile(CheckedFile file, int maxDocument) {
    this.file = file;
    file.visitTrailer(
        record -> {
          Entry entry = Entry.readFrom(record);
          fieldsByOrdinal
              .computeIfAbsent(entry.fieldOrdinal, _ -> new FieldCooccurrences(file, maxDocument))
              .addTerm(entry.term.utf8ToString(), entry.location);
        });
    memoryBytes =
        fieldsByOrdinal.values().stream().mapToLong(FieldCooccurrences::getMemoryBytes).sum();
  }

  /** Maps the file of a segment of {@code maxDocument} documents until {@code arena} is closed. */
  public static CooccurrenceFile open(
      FSDirectory directory,
      String fileName,
      int maxDocument,
      Arena arena,
      DamageRecorder damageRecorder)
      throws IOException {
    return new CooccurrenceFile(
        CheckedFile.open(directory, fileName, FORMAT, arena, damageRecorder), maxDocument);
  }

  /** Returns the random seed of a stored file's checksums, which identifies the file. */
  public static long readSeed(Directory directory, String fileName) throws IOException {
    try (IndexInput input = directory.openInput(fileName, IOContext.DEFAULT)) {
      input.seek(CodecUtil.headerLength(FORMAT.name()));
      return input.readLong();
    }
  }

  /** Returns the indexes of the field with {@code fieldOrdinal}, if it has any. */
  public @Nullable FieldCooccurrences findField(int fieldOrdinal) {
    return fieldsByOrdinal.get(fieldOrdinal);
  }

  public long getDiskBytes() {
    return file.bytes().byteSize();
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** Maps the pages of the file if it is entirely in the page cache. */
  public void prefaultPages() {
    file.prefaultPages();
  }
}
