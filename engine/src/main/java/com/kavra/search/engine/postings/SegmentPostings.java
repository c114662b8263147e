package com.kavra.search.engine.postings;

import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.postings.file.CheckedFile;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.FSDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The inverted index of a segment, in two {@linkplain CheckedFile checked files}. Thread-safe.
 *
 * <p>The {@code postings} file has each field's lengths and the {@link StoredPostings} of its
 * terms. The {@code terms} file has each field's {@link TermDictionary}, then the descriptions of
 * the fields, then the offset of those.
 */
public final class SegmentPostings implements Closeable {
  /** The extensions of the files. */
  public static final List<String> EXTENSIONS =
      List.of(SegmentPostings.TERMS_EXTENSION, SegmentPostings.POSTINGS_EXTENSION);

  public static final String TERMS_EXTENSION = "terms";
  public static final String POSTINGS_EXTENSION = "postings";
  public static final FileFormat TERMS_FORMAT = new FileFormat("KavraTerms", 1, 2);
  static final FileFormat POSTINGS_FORMAT = new FileFormat("KavraPostings", 1, 2);

  private final Arena arena;
  private final List<CheckedFile> files;
  private final int[] fieldOrdinals;
  private final int maxLaterPositionCount;
  private final long memoryBytes;
  private final @Nullable StoredField[] fieldsByOrdinal;

  private SegmentPostings(Arena arena, CheckedFile termsFile, CheckedFile postingsFile) {
    this.arena = arena;
    this.files = List.of(termsFile, postingsFile);
    List<StoredField.Description> descriptions = new ArrayList<>();
    termsFile
        .openTrailer()
        .forEachRemaining(record -> descriptions.add(StoredField.Description.readFrom(record)));
    fieldOrdinals = descriptions.stream().mapToInt(StoredField.Description::ordinal).toArray();
    maxLaterPositionCount =
        descriptions.stream()
            .mapToInt(StoredField.Description::maxLaterPositionCount)
            .max()
            .orElse(0);
    fieldsByOrdinal = new StoredField[Arrays.stream(fieldOrdinals).max().orElse(-1) + 1];
    for (StoredField.Description description : descriptions) {
      fieldsByOrdinal[description.ordinal()] =
          new StoredField(termsFile, postingsFile, description);
    }
    memoryBytes =
        Arrays.stream(fieldsByOrdinal)
            .mapToLong(field -> field == null ? 0 : field.getMemoryBytes())
            .sum();
  }

  /** Maps the files under {@code baseName}. */
  @SuppressWarnings("MustBeClosedChecker") // The result owns the arena.
  public static SegmentPostings open(
      FSDirectory directory, String baseName, DamageRecorder damageRecorder) throws IOException {

    Arena arena = Arena.ofShared();
    try {
      return new SegmentPostings(
          arena,
          CheckedFile.open(
              directory, baseName + "." + TERMS_EXTENSION, TERMS_FORMAT, arena, damageRecorder),
          CheckedFile.open(
              directory,
              baseName + "." + POSTINGS_EXTENSION,
              POSTINGS_FORMAT,
              arena,
              damageRecorder));
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  /** Returns the ordinals of the fields. Do not modify the array. */
  public int[] getFieldOrdinals() {
    return fieldOrdinals;
  }

  /** Returns the most occurrences of any term, apart from its first in each document. */
  public int getMaxLaterPositionCount() {
    return maxLaterPositionCount;
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the field with {@code ordinal}, or null if no document has it. */
  public @Nullable StoredField findField(int ordinal) {
    return ordinal < fieldsByOrdinal.length ? fieldsByOrdinal[ordinal] : null;
  }

  /** Maps the pages of each file that is entirely in the page cache. */
  public void prefaultPages() {
    files.forEach(CheckedFile::prefaultPages);
  }

  /** Unmaps the files. A later read throws {@link IllegalStateException}. */
  @Override
  public void close() {
    arena.close();
  }
}
