package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.SetLayout;

/**
 * How the postings of one field of a segment are stored.
 *
 * <p>A <em>long</em> field, such as a description, has ten times the postings of a title and seldom
 * decides a ranking, so it trades some speed for size.
 *
 * @param averageLength the average token count of the documents that have the field
 */
record FieldLayout(boolean hasPositions, float averageLength, SetLayout sets) {
  private static final float MAX_SHORT_FIELD_LENGTH = 40;

  /** Chooses the layout in a segment of {@code maxDocument} documents and tombstones. */
  static FieldLayout create(int maxDocument, boolean hasPositions, float averageLength) {
    // The summaries of a set with far fewer members than blocks would outweigh its members.
    int blockCount = BlockSet.getBlock(maxDocument);
    SetLayout sets =
        isLongField(averageLength)
            ? new SetLayout(
                maxDocument, Math.max(1024, blockCount / 2), BlockSet.BLOCK_DOCUMENTS / 16)
            : new SetLayout(
                maxDocument, Math.max(256, blockCount / 4), BlockSet.BLOCK_DOCUMENTS / 64);
    return new FieldLayout(hasPositions, averageLength, sets);
  }

  static boolean isLongField(float averageLength) {
    return averageLength > MAX_SHORT_FIELD_LENGTH;
  }

  static FieldLayout readFrom(RecordReader input) {
    return new FieldLayout(
        input.readByte() != 0,
        Float.intBitsToFloat(input.readVarInt()),
        new SetLayout(input.readVarInt(), input.readVarInt(), input.readVarInt()));
  }

  void writeTo(RecordWriter output) {
    output.writeByte(hasPositions ? 1 : 0);
    output.writeVarLong(Float.floatToIntBits(averageLength));
    output.writeVarLong(sets.maxDocument());
    output.writeVarLong(sets.maxRecordSize());
    output.writeVarLong(sets.minBitmapBlockSize());
  }

  /** Returns the bits of a document number. */
  int getDocumentBits() {
    return PackedInts.computeBitWidth(sets.maxDocument());
  }
}
