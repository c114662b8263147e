package com.kavra.search.engine.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one term in a mapped file. Creating one reads only the header.
 *
 * <p>A keyword term is just its set of documents. A text term is, in order:
 *
 * <ol>
 *   <li>a header: the bits of a position, the number of repeating documents, the number of later
 *       positions if there are any, the bound of all saturations, and, if the term is long enough
 *       for tiers, their number and each one's size and the bound after it
 *   <li>the documents of the tiers
 *   <li>the set of documents
 *   <li>if some documents repeat the term: their set, the later starts and the later positions
 *   <li>the first positions
 * </ol>
 */
final class StoredPostings implements TermPostings {
  private final MemorySegment file;
  private final FieldLayout layout;
  private final int size;
  private final int positionBits;
  private final int repeatingCount;
  private final int laterPositionCount;
  private final ImpactTiers tiers;
  private final long documentsOffset;

  // Threads that race to open these store equal, immutable sets.
  private @Nullable DocumentSet documents;
  private @Nullable DocumentSet repeatingDocuments;

  StoredPostings(MemorySegment file, long offset, int size, FieldLayout layout) {
    this.file = file;
    this.layout = layout;
    this.size = size;
    PostingsInput header = new PostingsInput(file, offset);
    positionBits = layout.hasPositions() ? header.readByte() : 0;
    repeatingCount = layout.hasPositions() ? header.readVarInt() : 0;
    laterPositionCount = repeatingCount > 0 ? header.readVarInt() : 0;
    tiers = layout.hasPositions() ? readTiers(header) : ImpactTiers.UNBOUNDED;
    documentsOffset =
        header.getOffset()
            + PackedInts.computeBytes(tiers.getDocumentCount(), layout.getDocumentBits());
  }

  /**
   * Writes the content of {@code buffer}, and may overwrite it.
   *
   * @param tiers ignored if the field has no positions
   */
  static void write(
      PostingsBuffer buffer, ImpactTiers tiers, FieldLayout layout, PostingsOutput output)
      throws IOException {
    if (!layout.hasPositions()) {
      StoredSets.write(buffer.documents, buffer.size, layout, output);
      return;
    }
    int laterCount = buffer.getLaterPositionCount();
    int positionBits =
        Math.max(
            PackedInts.computeBitWidth(buffer.firstPositions, buffer.size),
            PackedInts.computeBitWidth(buffer.laterPositions, laterCount));
    output.writeByte(positionBits);
    output.writeVarLong(buffer.repeatingCount);
    if (buffer.repeatingCount > 0) {
      output.writeVarLong(laterCount);
    }
    writeTiers(tiers, buffer.size, layout, output);
    StoredSets.write(buffer.documents, buffer.size, layout, output);
    if (buffer.repeatingCount > 0) {
      StoredSets.write(buffer.repeatingDocuments, buffer.repeatingCount, layout, output);
      output.writePacked(
          buffer.laterStarts, buffer.repeatingCount + 1, PackedInts.computeBitWidth(laterCount));
      output.writePacked(buffer.laterPositions, laterCount, positionBits);
    }
    output.writePacked(buffer.firstPositions, buffer.size, positionBits);
  }

  @Override
  public int getDocumentCount() {
    return size;
  }

  @Override
  public DocumentSet getDocuments() {
    DocumentSet set = documents;
    if (set == null) {
      set = StoredSets.open(file, documentsOffset, size, layout);
      documents = set;
    }
    return set;
  }

  @Override
  public IntSequence getFirstPositions() {
    long offset =
        repeatingCount == 0
            ? computeDocumentsEnd()
            : getLaterPositions().computeEnd(laterPositionCount);
    return new PackedInts(file, offset, positionBits);
  }

  @Override
  public DocumentSet getRepeatingDocuments() {
    DocumentSet set = repeatingCount == 0 ? DocumentSet.getEmptySet() : repeatingDocuments;
    if (set == null) {
      set = StoredSets.open(file, computeDocumentsEnd(), repeatingCount, layout);
      repeatingDocuments = set;
    }
    return set;
  }

  @Override
  public PackedInts getLaterStarts() {
    long offset =
        repeatingCount == 0
            ? documentsOffset
            : StoredSets.computeEnd(file, computeDocumentsEnd(), repeatingCount, layout);
    return new PackedInts(file, offset, PackedInts.computeBitWidth(laterPositionCount));
  }

  @Override
  public PackedInts getLaterPositions() {
    return new PackedInts(file, getLaterStarts().computeEnd(repeatingCount + 1), positionBits);
  }

  @Override
  public ImpactTiers getTiers(Bm25 bm25) {
    return tiers;
  }

  @Override
  public long getMemoryBytes() {
    return getDocuments().getMemoryBytes();
  }

  private long computeDocumentsEnd() {
    return StoredSets.computeEnd(file, documentsOffset, size, layout);
  }

  private static void writeTiers(
      ImpactTiers tiers, int size, FieldLayout layout, PostingsOutput output) throws IOException {
    output.writeChar(encodeBound(tiers.maxSaturations()[0]));
    if (size < ImpactTiersBuilder.MIN_TIERED_SIZE) {
      return;
    }
    output.writeByte(tiers.getTierCount());
    for (int tier = 1; tier <= tiers.getTierCount(); tier++) {
      output.writeVarLong(tiers.tierStarts()[tier]);
      output.writeChar(encodeBound(tiers.maxSaturations()[tier]));
    }
    int[] tierDocuments = new int[tiers.getDocumentCount()];
    tiers.documents().copyTo(0, tierDocuments, 0, tierDocuments.length);
    output.writePacked(tierDocuments, tierDocuments.length, layout.getDocumentBits());
  }

  private ImpactTiers readTiers(PostingsInput header) {
    float maxSaturation = decodeBound(header.readChar());
    if (size < ImpactTiersBuilder.MIN_TIERED_SIZE) {
      return ImpactTiers.withBoundOnly(maxSaturation, layout.averageLength());
    }
    int[] tierStarts = new int[header.readByte() + 1];
    float[] maxSaturations = new float[tierStarts.length];
    maxSaturations[0] = maxSaturation;
    for (int tier = 1; tier < tierStarts.length; tier++) {
      tierStarts[tier] = header.readVarInt();
      maxSaturations[tier] = decodeBound(header.readChar());
    }
    return new ImpactTiers(
        new PackedInts(file, header.getOffset(), layout.getDocumentBits()),
        tierStarts,
        maxSaturations,
        layout.averageLength());
  }

  /** Rounds a positive float up to its exponent and 8 bits of its mantissa. */
  private static int encodeBound(float saturation) {
    return (Float.floatToRawIntBits(saturation) + 0x7FFF) >>> 15;
  }

  private static float decodeBound(int code) {
    return Float.intBitsToFloat(code << 15);
  }
}
