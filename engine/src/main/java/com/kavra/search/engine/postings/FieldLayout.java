package com.kavra.search.engine.postings;

/**
 * Chooses how the document sets of one field of a segment are stored, from their size alone.
 *
 * <p>A <em>long</em> field, such as a description, has ten times the postings of a title and seldom
 * decides a ranking, so it trades some speed for size.
 *
 * @param maxDocument the number of documents and tombstones in the segment
 * @param averageLength the average token count of the documents that have the field
 */
record FieldLayout(int maxDocument, boolean hasPositions, float averageLength) {
  private static final float MAX_SHORT_FIELD_LENGTH = 40;

  /** Decoding this many members costs no more than a cache miss in a directory. */
  private static final int MAX_GAPS_SIZE = 48;

  /** Below one document in this many, a directory would outweigh the members. */
  private static final int MIN_GAPS_INVERSE_DENSITY = 8192;

  /** The ways to store a set. */
  enum Encoding {
    /** The packed differences of the members, which a search decodes into a {@link HeapList}. */
    GAPS,
    /** A {@link StoredList}. */
    LIST,
    /** A {@link StoredBitmap}. */
    BITMAP
  }

  static boolean isLongField(float averageLength) {
    return averageLength > MAX_SHORT_FIELD_LENGTH;
  }

  Encoding chooseEncoding(int size) {
    if (size <= MAX_GAPS_SIZE || (long) size * MIN_GAPS_INVERSE_DENSITY < maxDocument) {
      return Encoding.GAPS;
    }
    int bitmapInverseDensity = isLongField(averageLength) ? 24 : 64;
    return (long) size * bitmapInverseDensity >= maxDocument ? Encoding.BITMAP : Encoding.LIST;
  }

  /** Returns the resolution of the directories of lists. */
  int getMinCellsPerMember() {
    return isLongField(averageLength) ? 2 : 8;
  }

  /** Returns the bits of a document number. */
  int getDocumentBits() {
    return PackedInts.computeBitWidth(maxDocument);
  }
}
