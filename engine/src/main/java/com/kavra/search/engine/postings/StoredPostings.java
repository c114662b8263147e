package com.kavra.search.engine.postings;

import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.engine.postings.file.StoredInts;
import com.kavra.search.engine.postings.file.UnitBuffer;
import com.kavra.search.engine.postings.set.DocumentSet;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one term in a mapped file. Its <em>header</em> is part of the term's record in
 * the dictionary, so its size and the bounds of its scores cost no read of this file.
 *
 * <p>A keyword term is just its set of documents. A text term is, in order:
 *
 * <ol>
 *   <li>the set of documents
 *   <li>if some documents repeat the term: their set, the later starts and the later positions
 *   <li>the first positions
 *   <li>the documents of the tiers, if there are any
 * </ol>
 */
final class StoredPostings implements TermPostings {
  private final CheckedFile file;
  private final FieldLayout layout;
  private final int size;
  private final long documentsOffset;
  private final long documentsEnd;
  private final int repeatingCount;
  private final long repeatingEnd;
  private final int laterPositionCount;
  private final int maxFrequency;
  private final int positionBits;
  private final ImpactTiers tiers;

  // Threads that race to open these store equal, immutable values.
  private @Nullable DocumentSet documents;
  private @Nullable DocumentSet repeatingDocuments;
  private @Nullable IntSequence laterStarts;

  StoredPostings(CheckedFile file, RecordReader header, FieldLayout layout) {
    this.file = file;
    this.layout = layout;
    size = header.readVarInt();
    documentsOffset = header.readVarLong();
    documentsEnd = documentsOffset + header.readVarLong();
    positionBits = layout.hasPositions() ? header.readByte() : 0;
    repeatingCount = layout.hasPositions() ? header.readVarInt() : 0;
    repeatingEnd = documentsEnd + (repeatingCount > 0 ? header.readVarLong() : 0);
    laterPositionCount = repeatingCount > 0 ? header.readVarInt() : 0;
    maxFrequency = repeatingCount > 0 ? header.readVarInt() : 1;
    tiers = layout.hasPositions() ? readTiers(header) : ImpactTiers.UNBOUNDED;
  }

  /** Writes terms of one field. Not thread-safe. */
  static final class Writer {
    private final FieldLayout layout;
    private final UnitBuffer output;
    private final RecordWriter record = new RecordWriter();

    Writer(FieldLayout layout, UnitBuffer output) {
      this.layout = layout;
      this.output = output;
    }

    /**
     * Writes the content of {@code buffer}, which it may overwrite, and appends the part of its
     * {@code header} that follows the size and the offset.
     *
     * @param tiers ignored if the field has no positions
     */
    void writeTerm(PostingsBuffer buffer, ImpactTiers tiers, RecordWriter header) {
      writeSet(buffer.documents, buffer.size, header);
      if (!layout.hasPositions()) {
        return;
      }
      int laterCount = buffer.getLaterPositionCount();
      int firstBits = PackedInts.computeBitWidth(buffer.firstPositions, 0, buffer.size);
      int laterBits = PackedInts.computeBitWidth(buffer.laterPositions, 0, laterCount);
      int positionBits = Math.max(1, Math.max(firstBits, laterBits));
      header.writeByte(positionBits);
      header.writeVarLong(buffer.repeatingCount);
      if (buffer.repeatingCount > 0) {
        writeSet(buffer.repeatingDocuments, buffer.repeatingCount, header);
        header.writeVarLong(laterCount);
        header.writeVarLong(buffer.findMaxFrequency(0));
        int startBits = PackedInts.computeBitWidth(laterCount);
        StoredInts.write(buffer.laterStarts, buffer.repeatingCount + 1, startBits, record, output);
        StoredInts.write(buffer.laterPositions, laterCount, positionBits, record, output);
      }
      StoredInts.write(buffer.firstPositions, buffer.size, positionBits, record, output);
      writeTiers(tiers, buffer.size, header);
    }

    private void writeSet(int[] documents, int size, RecordWriter header) {
      long offset = output.getOffset();
      layout.sets().writeSet(documents, size, record, output);
      header.writeVarLong(output.getOffset() - offset);
    }

    private void writeTiers(ImpactTiers tiers, int size, RecordWriter header) {
      header.writeVarLong(encodeBound(tiers.maxSaturations()[0]));
      if (size >= ImpactTiersBuilder.MIN_TIERED_SIZE) {
        header.writeByte(tiers.getTierCount());
      }
      for (int tier = 1; tier <= tiers.getTierCount(); tier++) {
        header.writeVarLong(tiers.tierStarts()[tier]);
        header.writeVarLong(encodeBound(tiers.maxSaturations()[tier]));
      }
      if (tiers.getTierCount() > 0) {
        int[] documents = new int[tiers.getDocumentCount()];
        tiers.documents().get().copyTo(0, documents, 0, documents.length);
        StoredInts.write(documents, documents.length, layout.getDocumentBits(), record, output);
      }
    }

    /** Rounds a positive float up to its exponent and 8 bits of its mantissa. */
    private static int encodeBound(float saturation) {
      return (Float.floatToRawIntBits(saturation) + 0x7FFF) >>> 15;
    }
  }

  @Override
  public int getDocumentCount() {
    return size;
  }

  @Override
  public int getRepeatingCount() {
    return repeatingCount;
  }

  @Override
  public int getMaxFrequency() {
    return maxFrequency;
  }

  @Override
  public DocumentSet getDocuments() {
    DocumentSet set = documents;
    if (set == null) {
      set = layout.sets().openSet(file, documentsOffset, documentsEnd, size);
      documents = set;
    }
    return set;
  }

  @Override
  public IntSequence getFirstPositions() {
    return StoredInts.open(file, computeFirstPositionsOffset(), size, positionBits);
  }

  @Override
  public DocumentSet getRepeatingDocuments() {
    DocumentSet set = repeatingCount == 0 ? DocumentSet.getEmptySet() : repeatingDocuments;
    if (set == null) {
      set = layout.sets().openSet(file, documentsEnd, repeatingEnd, repeatingCount);
      repeatingDocuments = set;
    }
    return set;
  }

  @Override
  public IntSequence getLaterStarts() {
    IntSequence starts = laterStarts;
    if (starts == null) {
      starts =
          repeatingCount == 0
              ? IntSequence.wrap(new int[1])
              : StoredInts.open(file, repeatingEnd, repeatingCount + 1, getStartBits());
      laterStarts = starts;
    }
    return starts;
  }

  @Override
  public IntSequence getLaterPositions() {
    return repeatingCount == 0
        ? IntSequence.EMPTY
        : StoredInts.open(file, computeLaterPositionsOffset(), laterPositionCount, positionBits);
  }

  @Override
  public ImpactTiers getTiers(Bm25 bm25) {
    return tiers;
  }

  @Override
  public long getMemoryBytes() {
    return getDocuments().getMemoryBytes();
  }

  @Override
  public int countOccurrences() {
    return size + laterPositionCount;
  }

  /** Loads the start of the documents into the cache. The result has no meaning. */
  long touchDocuments() {
    return file.touchByte(documentsOffset)
        + file.touchByte(Math.min(documentsOffset + Prefetch.LINE_BYTES, documentsEnd));
  }

  private int getStartBits() {
    return PackedInts.computeBitWidth(laterPositionCount);
  }

  private long computeLaterPositionsOffset() {
    return StoredInts.computeEnd(repeatingEnd, repeatingCount + 1, getStartBits());
  }

  private long computeFirstPositionsOffset() {
    return repeatingCount == 0
        ? documentsEnd
        : StoredInts.computeEnd(computeLaterPositionsOffset(), laterPositionCount, positionBits);
  }

  private ImpactTiers readTiers(RecordReader header) {
    float maxSaturation = decodeBound(header.readVarInt());
    if (size < ImpactTiersBuilder.MIN_TIERED_SIZE) {
      return ImpactTiers.withBoundOnly(maxSaturation, layout.averageLength());
    }
    int[] tierStarts = new int[header.readByte() + 1];
    float[] maxSaturations = new float[tierStarts.length];
    maxSaturations[0] = maxSaturation;
    for (int tier = 1; tier < tierStarts.length; tier++) {
      tierStarts[tier] = header.readVarInt();
      maxSaturations[tier] = decodeBound(header.readVarInt());
    }
    return new ImpactTiers(
        this::openTierDocuments, tierStarts, maxSaturations, layout.averageLength());
  }

  private IntSequence openTierDocuments() {
    long offset = StoredInts.computeEnd(computeFirstPositionsOffset(), size, positionBits);
    return StoredInts.open(file, offset, tiers.getDocumentCount(), layout.getDocumentBits());
  }

  private static float decodeBound(int code) {
    return Float.intBitsToFloat(code << 15);
  }
}
