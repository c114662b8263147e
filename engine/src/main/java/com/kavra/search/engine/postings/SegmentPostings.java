package com.kavra.search.engine.postings;

import com.kavra.search.engine.io.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.FSDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The inverted index of a segment, read from verified copies of two files. Thread-safe.
 *
 * <p>The {@code postings} file has each field's lengths and the {@link StoredPostings} of its
 * terms. The {@code terms} file has each field's {@link TermDictionary}, then the descriptions of
 * the fields, then the offset of those.
 */
public final class SegmentPostings implements Closeable {
  /** The extensions of the files. */
  public static final List<String> EXTENSIONS =
      List.of(SegmentPostings.TERMS_EXTENSION, SegmentPostings.POSTINGS_EXTENSION);

  static final String TERMS_EXTENSION = "terms";
  static final String POSTINGS_EXTENSION = "postings";
  static final FileFormat TERMS_FORMAT = new FileFormat("KavraTerms", 1);
  static final FileFormat POSTINGS_FORMAT = new FileFormat("KavraPostings", 1);

  private static final int READ_BYTES = 64 << 10;

  private final Arena arena;
  private final List<MemorySegment> files;
  private final int[] fieldOrdinals;
  private final @Nullable StoredField[] fieldsByOrdinal;

  private SegmentPostings(Arena arena, MemorySegment termsFile, MemorySegment postingsFile) {
    this.arena = arena;
    this.files = List.of(termsFile, postingsFile);
    long pointerOffset = termsFile.byteSize() - CodecUtil.footerLength() - Long.BYTES;
    PostingsInput input = new PostingsInput(termsFile, termsFile.get(Layouts.LONG, pointerOffset));
    List<StoredField.Description> descriptions = new ArrayList<>();
    while (input.getOffset() < pointerOffset) {
      descriptions.add(StoredField.Description.readFrom(input));
    }
    fieldOrdinals = descriptions.stream().mapToInt(StoredField.Description::ordinal).toArray();
    fieldsByOrdinal = new StoredField[Arrays.stream(fieldOrdinals).max().orElse(-1) + 1];
    for (StoredField.Description description : descriptions) {
      fieldsByOrdinal[description.ordinal()] =
          new StoredField(termsFile, postingsFile, description);
    }
  }

  /** Reads the files that {@link PostingsWriter} wrote under {@code baseName}. */
  @SuppressWarnings("MustBeClosedChecker") // The result owns the arena.
  public static SegmentPostings open(FSDirectory directory, String baseName) throws IOException {
    Arena arena = Arena.ofShared();
    try {
      return new SegmentPostings(
          arena,
          readFile(directory, baseName + "." + TERMS_EXTENSION, TERMS_FORMAT, arena),
          readFile(directory, baseName + "." + POSTINGS_EXTENSION, POSTINGS_FORMAT, arena));
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  /** Returns the ordinals of the fields. Do not modify the array. */
  public int[] getFieldOrdinals() {
    return fieldOrdinals;
  }

  /** Returns the field with {@code ordinal}, or null if no document has it. */
  public @Nullable StoredField findField(int ordinal) {
    return ordinal < fieldsByOrdinal.length ? fieldsByOrdinal[ordinal] : null;
  }

  /** Maps the pages of each file that is entirely in the page cache. */
  public void prefaultPages() {
    files.stream()
        .filter(MemorySegment::isMapped)
        .filter(MemorySegment::isLoaded)
        .forEach(MemorySegment::load);
  }

  /** Frees the copies. A later read throws {@link IllegalStateException}. */
  @Override
  public void close() {
    arena.close();
  }

  /** A mapping would show damage that the file suffers later. */
  private static MemorySegment readFile(
      FSDirectory directory, String fileName, FileFormat format, Arena arena) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.getDirectory().resolve(fileName))) {
      MemorySegment file = arena.allocate(channel.size(), Long.BYTES);
      long checksumOffset = file.byteSize() - Long.BYTES;
      CRC32 checksum = new CRC32();
      ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
      for (long offset = 0; offset < file.byteSize(); offset += buffer.position()) {
        if (channel.read(buffer.clear()) < 0) {
          throw new CorruptIndexException("the file ends at offset " + offset, fileName);
        }
        MemorySegment.copy(buffer.array(), 0, file, Layouts.BYTE, offset, buffer.position());
        checksum.update(
            buffer.array(), 0, Math.clamp(checksumOffset - offset, 0, buffer.position()));
      }
      if (checksumOffset < 0
          || Long.reverseBytes(file.get(Layouts.LONG, checksumOffset)) != checksum.getValue()) {
        throw new CorruptIndexException("the checksum in the footer is wrong", fileName);
      }
      ByteBuffer header = file.asSlice(0, CodecUtil.headerLength(format.name())).asByteBuffer();
      format.checkHeader(
          new ByteBuffersIndexInput(new ByteBuffersDataInput(List.of(header)), fileName));
      return file;
    }
  }
}
