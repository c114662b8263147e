package com.kavra.search.engine.postings;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Writes and opens the document sets of a field, in the encoding that its layout chooses. */
final class StoredSets {
  private StoredSets() {}

  /** Writes the first {@code size} of {@code documents}, and may overwrite them. */
  static void write(int[] documents, int size, FieldLayout layout, PostingsOutput output)
      throws IOException {
    switch (layout.chooseEncoding(size)) {
      case GAPS -> writeGaps(documents, size, output);
      case LIST -> StoredList.write(documents, size, layout, output);
      case BITMAP -> StoredBitmap.write(documents, size, layout.maxDocument(), output);
    }
  }

  /** Returns the set of {@code size} documents at {@code offset}. */
  static DocumentSet open(MemorySegment file, long offset, int size, FieldLayout layout) {
    return switch (layout.chooseEncoding(size)) {
      case GAPS -> decodeGaps(file, offset, size, layout.maxDocument());
      case LIST -> new StoredList(file, offset, size, layout);
      case BITMAP -> new StoredBitmap(file, offset, size, layout.maxDocument());
    };
  }

  /** Returns the offset that follows the set of {@code size} documents at {@code offset}. */
  static long computeEnd(MemorySegment file, long offset, int size, FieldLayout layout) {
    return switch (layout.chooseEncoding(size)) {
      case GAPS -> offset + 1 + PackedInts.computeBytes(size, file.get(Layouts.BYTE, offset));
      case LIST -> new StoredList(file, offset, size, layout).getEnd();
      case BITMAP -> StoredBitmap.computeEnd(offset, layout.maxDocument());
    };
  }

  private static void writeGaps(int[] documents, int size, PostingsOutput output)
      throws IOException {
    for (int i = size - 1; i > 0; i--) {
      documents[i] -= documents[i - 1];
    }
    int bitWidth = PackedInts.computeBitWidth(documents, size);
    output.writeByte(bitWidth);
    output.writePacked(documents, size, bitWidth);
  }

  private static DocumentSet decodeGaps(
      MemorySegment file, long offset, int size, int maxDocument) {
    PackedInts gaps = new PackedInts(file, offset + 1, file.get(Layouts.BYTE, offset));
    int[] documents = new int[size];
    int document = 0;
    for (int i = 0; i < size; i++) {
      document += gaps.get(i);
      documents[i] = document;
    }
    return new HeapList(documents, size, maxDocument);
  }
}
