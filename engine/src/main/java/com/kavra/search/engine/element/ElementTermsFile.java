package com.kavra.search.engine.element;

import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.file.LineInts;
import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.SetLayout;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain CheckedFile checked file} with the elements that have each frequent term of a
 * segment's nested fields, from feature version 6. A search converts the postings of a rarer term
 * itself. The trailer describes each term. Thread-safe. See journal/stored-columns.md.
 */
public final class ElementTermsFile {
  public static final String EXTENSION = "elements";

  static final FileFormat FORMAT = new FileFormat("KavraElementTerms", 1);

  /** The heap of a term's description, without its bytes. */
  private static final int TERM_BYTES = 256;

  record FieldTerm(int fieldOrdinal, BytesRef term) {}

  /** Locates a set of {@code size} elements. */
  record SetLocation(long offset, long end, int size) {
    void writeTo(RecordWriter output) {
      output.writeVarLong(offset);
      output.writeVarLong(end);
      output.writeVarLong(size);
    }

    static SetLocation readFrom(RecordReader input) {
      return new SetLocation(input.readVarLong(), input.readVarLong(), input.readVarInt());
    }
  }

  /**
   * One term.
   *
   * @param repeating the elements that have it more than once
   * @param laterStartsOffset locates {@link TermPostings#getLaterStarts}, of {@code laterStartBits}
   * @param maxSaturation the highest of any element, if fields had {@code averageLength}
   */
  record Description(
      FieldTerm key,
      int elementCount,
      SetLocation elements,
      SetLocation repeating,
      long laterStartsOffset,
      int laterStartBits,
      int maxFrequency,
      float maxSaturation,
      float averageLength) {
    void writeTo(RecordWriter output) {
      output.writeVarLong(key.fieldOrdinal);
      output.writeBytes(key.term);
      output.writeVarLong(elementCount);
      elements.writeTo(output);
      repeating.writeTo(output);
      output.writeVarLong(laterStartsOffset);
      output.writeVarLong(laterStartBits);
      output.writeVarLong(maxFrequency);
      output.writeVarLong(Float.floatToIntBits(maxSaturation));
      output.writeVarLong(Float.floatToIntBits(averageLength));
    }

    static Description readFrom(RecordReader input) {
      int fieldOrdinal = input.readVarInt();
      BytesRef term = new BytesRef();
      input.readBytes(term);
      return new Description(
          new FieldTerm(fieldOrdinal, BytesRef.deepCopyOf(term)),
          input.readVarInt(),
          SetLocation.readFrom(input),
          SetLocation.readFrom(input),
          input.readVarLong(),
          input.readVarInt(),
          input.readVarInt(),
          Float.intBitsToFloat(input.readVarInt()),
          Float.intBitsToFloat(input.readVarInt()));
    }
  }

  private final CheckedFile file;
  private final Map<FieldTerm, Description> descriptions = new HashMap<>();
  private final long memoryBytes;

  private ElementTermsFile(CheckedFile file) {
    this.file = file;
    file.openTrailer()
        .forEachRemaining(
            record -> {
              Description description = Description.readFrom(record);
              descriptions.put(description.key, description);
            });
    memoryBytes =
        descriptions.keySet().stream().mapToLong(key -> (long) TERM_BYTES + key.term.length).sum();
  }

  /** Maps the file of the segment {@code baseName} until {@code arena} is closed. */
  public static ElementTermsFile open(
      FSDirectory directory, String baseName, Arena arena, DamageRecorder damageRecorder)
      throws IOException {
    return new ElementTermsFile(
        CheckedFile.open(directory, baseName + "." + EXTENSION, FORMAT, arena, damageRecorder));
  }

  /** Returns postings without positions, or null if {@code term} is absent or not frequent. */
  public @Nullable TermPostings findPostings(int fieldOrdinal, BytesRef term) {
    Description description = descriptions.get(new FieldTerm(fieldOrdinal, term));
    return description == null
        ? null
        : new ElementPostings(
            file,
            description,
            openSet(description, description.elements),
            openSet(description, description.repeating));
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  static SetLayout createLayout(int elementCount) {
    return new SetLayout(elementCount, /* maxRecordSize= */ 256, BlockSet.BLOCK_DOCUMENTS / 64);
  }

  private DocumentSet openSet(Description term, SetLocation set) {
    return set.size == 0
        ? DocumentSet.getEmptySet()
        : createLayout(term.elementCount).openSet(file, set.offset, set.end, set.size);
  }

  private record ElementPostings(
      CheckedFile file,
      Description description,
      DocumentSet getDocuments,
      DocumentSet getRepeatingDocuments)
      implements TermPostings {
    @Override
    public int getMaxFrequency() {
      return description.maxFrequency;
    }

    @Override
    public IntSequence getLaterStarts() {
      return description.repeating.size == 0
          ? IntSequence.wrap(new int[1])
          : new LineInts(file, description.laterStartsOffset, description.laterStartBits);
    }

    @Override
    public IntSequence getFirstPositions() {
      throw new UnsupportedOperationException("postings by element have no positions");
    }

    @Override
    public IntSequence getLaterPositions() {
      throw new UnsupportedOperationException("postings by element have no positions");
    }

    @Override
    public ImpactTiers getTiers(Bm25 bm25) {
      return ImpactTiers.withBoundOnly(description.maxSaturation, description.averageLength);
    }

    @Override
    public long getMemoryBytes() {
      return getDocuments.getMemoryBytes() + getRepeatingDocuments.getMemoryBytes();
    }
  }
}
