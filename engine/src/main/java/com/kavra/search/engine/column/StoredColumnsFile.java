package com.kavra.search.engine.column;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.NestedLevels;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.lang.foreign.Arena;
import org.apache.lucene.store.FSDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain CheckedFile checked file} with a segment's sparse and nested columns, from
 * feature version 6. Their updates are {@link ColumnOverrides} on the heap. Its trailer has a
 * {@link Part} for each level and column. Thread-safe. See journal/stored-columns.md.
 */
public final class StoredColumnsFile {
  public static final String EXTENSION = "values";

  static final FileFormat FORMAT = new FileFormat("KavraStoredColumns", 1);

  /** The heap of a column's description. */
  private static final int COLUMN_BYTES = 256;

  /** Stored by its ordinal. */
  enum Kind {
    /** The number of a level's elements in each document. It precedes the level's columns. */
    LEVEL,
    COLUMN_BY_DOCUMENT,
    COLUMN_BY_ELEMENT
  }

  /**
   * One record of the trailer.
   *
   * @param levelOrdinal that of the field that counts the level's elements; 0 if it has no level
   */
  record Part(Kind kind, int fieldOrdinal, int levelOrdinal, StoredValues.Layout layout) {
    @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the format.
    void writeTo(RecordWriter output) {
      output.writeByte(kind.ordinal());
      output.writeVarLong(fieldOrdinal);
      output.writeVarLong(levelOrdinal);
      layout.writeTo(output);
    }

    @SuppressWarnings("EnumOrdinal") // As in writeTo.
    static Part readFrom(RecordReader input) {
      return new Part(
          Kind.values()[input.readByte()],
          input.readVarInt(),
          input.readVarInt(),
          StoredValues.Layout.readFrom(input));
    }
  }

  private final CheckedFile file;
  private final Int2ObjectMap<ElementStarts> levelsByOrdinal = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<StoredColumn> columnsByOrdinal = new Int2ObjectOpenHashMap<>();
  private final long memoryBytes;

  private StoredColumnsFile(CheckedFile file) {
    this.file = file;
    file.openTrailer().forEachRemaining(record -> addPart(Part.readFrom(record)));
    memoryBytes =
        levelsByOrdinal.values().stream().mapToLong(ElementStarts::getMemoryBytes).sum()
            + (long) columnsByOrdinal.size() * COLUMN_BYTES;
  }

  /** Maps {@code fileName} until {@code arena} is closed. */
  public static StoredColumnsFile open(
      FSDirectory directory, String fileName, Arena arena, DamageRecorder damageRecorder)
      throws IOException {
    return new StoredColumnsFile(
        CheckedFile.open(directory, fileName, FORMAT, arena, damageRecorder));
  }

  /** Returns the elements that the field with {@code countFieldOrdinal} counts, if it has them. */
  public @Nullable ElementStarts findLevel(int countFieldOrdinal) {
    return levelsByOrdinal.get(countFieldOrdinal);
  }

  /** Returns the values of a nested field by element, without updates, if the file has them. */
  public @Nullable NumericColumn findElementValues(int fieldOrdinal) {
    return findColumn(fieldOrdinal) instanceof StoredElements elements
        ? elements.openElementReader(VersionedArray.LATEST)
        : null;
  }

  /** Returns the elements that have the values of {@code field}, if it is nested and has them. */
  public @Nullable ElementStarts findLevelOf(FieldMapping field, NestedLevels levels) {
    FieldMapping countField = levels.findCountField(levels.getLevel(field));
    return countField == null ? null : findLevel(countField.ordinal());
  }

  public boolean hasLevels() {
    return !levelsByOrdinal.isEmpty();
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** Maps the pages of the file if it is entirely in the page cache. */
  public void prefaultPages() {
    file.prefaultPages();
  }

  @Nullable StoredColumn findColumn(int fieldOrdinal) {
    return columnsByOrdinal.get(fieldOrdinal);
  }

  private void addPart(Part part) {
    StoredValues values = new StoredValues(file, part.layout);
    switch (part.kind) {
      case LEVEL -> {
        StoredColumn.Reader counts = values.openReader();
        levelsByOrdinal.put(
            part.levelOrdinal,
            new ElementStarts(
                part.layout.documentCount(), document -> (int) counts.getFlatValue(document)));
      }
      case COLUMN_BY_DOCUMENT -> columnsByOrdinal.put(part.fieldOrdinal, values);
      case COLUMN_BY_ELEMENT ->
          columnsByOrdinal.put(
              part.fieldOrdinal,
              new StoredElements(values, requireNonNull(levelsByOrdinal.get(part.levelOrdinal))));
    }
  }
}
