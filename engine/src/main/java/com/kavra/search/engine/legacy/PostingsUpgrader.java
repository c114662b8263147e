package com.kavra.search.engine.legacy;

import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.postings.EncodedTerms;
import com.kavra.search.engine.postings.OutputField;
import com.kavra.search.engine.postings.PostingsBuffer;
import com.kavra.search.engine.postings.PostingsWriter;
import com.kavra.search.engine.postings.SegmentPostings;
import com.kavra.search.engine.postings.file.PackedInts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/**
 * Rewrites {@code terms} and {@code postings} files of version 1, which have no checksums for
 * single reads, when their segment is opened. The checkpoint keeps its own links to the old files.
 * Used once, by one thread.
 */
final class PostingsUpgrader {
  private static final int OLD_VERSION = 1;
  private static final int MIN_TIERED_SIZE = 256;
  private static final int MAX_SHORT_FIELD_LENGTH = 40;
  private static final int LIST_CHUNK_SHIFT = 16;

  private final IndexInput terms;
  private final IndexInput postings;
  private final RandomAccessInput postingsBytes;

  private record OldField(
      int ordinal,
      int maxDocument,
      boolean hasPositions,
      boolean isLong,
      long lengthsOffset,
      int lengthBits,
      long recordsOffset,
      long recordsEnd) {}

  private PostingsUpgrader(IndexInput terms, IndexInput postings) throws IOException {
    this.terms = terms;
    this.postings = postings;
    this.postingsBytes = postings.randomAccessSlice(0, postings.length());
  }

  /** Replaces the files under {@code baseName} if they have the old version. */
  static void upgradeFiles(FSDirectory directory, String baseName) throws IOException {
    String newBaseName = baseName + "-upgraded";
    try (IndexInput terms = openInput(directory, baseName, SegmentPostings.TERMS_EXTENSION)) {
      if (SegmentPostings.TERMS_FORMAT.checkHeader(terms) != OLD_VERSION) {
        return;
      }
      try (IndexInput postings =
          openInput(directory, baseName, SegmentPostings.POSTINGS_EXTENSION)) {
        new PostingsUpgrader(terms, postings).writeFiles(directory, newBaseName);
      }
    }
    for (String extension : SegmentPostings.EXTENSIONS) {
      // Otherwise damage since the files were opened would have received valid checksums.
      FileFormat.verifyChecksum(directory, baseName + "." + extension);
      directory.rename(newBaseName + "." + extension, baseName + "." + extension);
    }
  }

  private static IndexInput openInput(Directory directory, String baseName, String extension)
      throws IOException {
    return directory.openInput(baseName + "." + extension, IOContext.READONCE);
  }

  private void writeFiles(Directory directory, String baseName) throws IOException {
    List<OldField> fields = readFields();
    int maxDocument = fields.isEmpty() ? 0 : fields.getFirst().maxDocument;
    try (PostingsWriter writer = PostingsWriter.create(directory, baseName, maxDocument)) {
      for (OldField field : fields) {
        copyField(field, writer);
      }
      writer.finish();
    }
  }

  private List<OldField> readFields() throws IOException {
    long pointerOffset = terms.length() - CodecUtil.footerLength() - Long.BYTES;
    terms.seek(pointerOffset);
    terms.seek(terms.readLong());
    List<OldField> fields = new ArrayList<>();
    while (terms.getFilePointer() < pointerOffset) {
      fields.add(
          new OldField(
              readVarInt(terms),
              readVarInt(terms),
              terms.readByte() != 0,
              Float.intBitsToFloat(readVarInt(terms)) > MAX_SHORT_FIELD_LENGTH,
              readVarLong(terms),
              terms.readByte(),
              readVarLong(terms),
              readVarLong(terms)));
      // The term count and the hash seed.
      var _ = readVarLong(terms) + readVarLong(terms);
    }
    return fields;
  }

  private void copyField(OldField field, PostingsWriter writer) throws IOException {
    postings.seek(field.lengthsOffset);
    int[] oldLengths = readPacked(field.maxDocument, field.lengthBits);
    char[] storedLengths = new char[oldLengths.length];
    for (int document = 0; document < oldLengths.length; document++) {
      storedLengths[document] = (char) oldLengths[document];
    }
    OutputField output =
        OutputField.create(field.ordinal, field.hasPositions, storedLengths, 0, field.maxDocument);
    writer.startField(output);
    EncodedTerms encoded = new EncodedTerms(output);
    for (terms.seek(field.recordsOffset); terms.getFilePointer() < field.recordsEnd; ) {
      byte[] term = new byte[readVarInt(terms)];
      terms.readBytes(term, 0, term.length);
      int size = readVarInt(terms);
      postings.seek(readVarLong(terms));
      encoded.addTerm(new BytesRef(term), readPostings(field, size));
      if (encoded.isFull()) {
        writer.addTerms(encoded);
        encoded = new EncodedTerms(output);
      }
    }
    writer.addTerms(encoded);
    writer.finishField();
  }

  private PostingsBuffer readPostings(OldField field, int size) throws IOException {
    PostingsBuffer buffer = new PostingsBuffer(field.hasPositions);
    buffer.reserveDocuments(size);
    if (!field.hasPositions) {
      int[] documents = readSet(field, size);
      for (int rank = 0; rank < size; rank++) {
        buffer.appendDocument(documents[rank], /* firstPosition= */ 0);
      }
      return buffer;
    }
    int positionBits = postings.readByte();
    int repeatingCount = readVarInt(postings);
    int laterCount = repeatingCount > 0 ? readVarInt(postings) : 0;
    skipTiers(field, size);
    int[] documents = readSet(field, size);
    int[] repeatingDocuments = {};
    int[] laterStarts = {};
    int[] laterPositions = {};
    if (repeatingCount > 0) {
      repeatingDocuments = readSet(field, repeatingCount);
      laterStarts = readPacked(repeatingCount + 1, PackedInts.computeBitWidth(laterCount));
      laterPositions = readPacked(laterCount, positionBits);
    }
    int[] firstPositions = readPacked(size, positionBits);
    for (int rank = 0, repeatRank = 0; rank < size; rank++) {
      buffer.appendDocument(documents[rank], firstPositions[rank]);
      if (repeatRank < repeatingCount && repeatingDocuments[repeatRank] == documents[rank]) {
        int start = laterStarts[repeatRank++];
        for (int i = start; i < laterStarts[repeatRank]; i++) {
          buffer.appendLaterPosition(laterPositions[i], /* isSecond= */ i == start);
        }
      }
    }
    return buffer;
  }

  private void skipTiers(OldField field, int size) throws IOException {
    postings.skipBytes(Character.BYTES);
    int tierCount = size < MIN_TIERED_SIZE ? 0 : Byte.toUnsignedInt(postings.readByte());
    long tieredCount = 0;
    for (int tier = 0; tier < tierCount; tier++) {
      tieredCount = readVarInt(postings);
      postings.skipBytes(Character.BYTES);
    }
    postings.skipBytes(
        Math.ceilDiv(tieredCount * PackedInts.computeBitWidth(field.maxDocument), Byte.SIZE));
  }

  private int[] readSet(OldField field, int size) throws IOException {
    if (size <= 48 || size * 8192L < field.maxDocument) {
      int[] documents = readPacked(size, postings.readByte());
      for (int i = 1; i < size; i++) {
        documents[i] += documents[i - 1];
      }
      return documents;
    }
    postings.skipBytes(-postings.getFilePointer() & (Long.BYTES - 1));
    return size * (field.isLong ? 24L : 64L) >= field.maxDocument
        ? readBitmap(field, size)
        : readList(field, size);
  }

  /** Reads groups of four words, which an int for each group follows. */
  private int[] readBitmap(OldField field, int size) throws IOException {
    int groupCount = Math.ceilDiv(field.maxDocument, 4 * Long.SIZE);
    long[] words = new long[4 * groupCount];
    postings.readLongs(words, 0, words.length);
    postings.skipBytes((long) groupCount * Integer.BYTES);
    int[] documents = new int[size];
    new FixedBitSet(words, field.maxDocument).intoArray(0, field.maxDocument, 0, documents);
    return documents;
  }

  /** Skips a directory, and reads the rank at which each chunk ends and the low bits of members. */
  private int[] readList(OldField field, int size) throws IOException {
    long maxCellSize = field.maxDocument / (size * (field.isLong ? 2L : 8L));
    int bucketShift = Math.clamp(PackedInts.computeBitWidth(maxCellSize) + 4L, 5, LIST_CHUNK_SHIFT);
    postings.skipBytes(((field.maxDocument >>> bucketShift) + 2L) * Long.BYTES);
    int[] chunkEnds = readPacked((field.maxDocument >>> LIST_CHUNK_SHIFT) + 1, Integer.SIZE);
    int[] documents = readPacked(size, LIST_CHUNK_SHIFT);
    for (int rank = 0, chunk = 0; rank < size; rank++) {
      while (chunkEnds[chunk] <= rank) {
        chunk++;
      }
      documents[rank] |= chunk << LIST_CHUNK_SHIFT;
    }
    return documents;
  }

  private int[] readPacked(int count, int bitWidth) throws IOException {
    int[] values = new int[count];
    long bitOffset = postings.getFilePointer() * Byte.SIZE;
    for (int i = 0; i < count; i++, bitOffset += bitWidth) {
      long word = postingsBytes.readLong(bitOffset >>> 3);
      values[i] = (int) (word >>> (bitOffset & 7) & ((1L << bitWidth) - 1));
    }
    postings.seek(Math.ceilDiv(bitOffset, Byte.SIZE));
    return values;
  }

  private static int readVarInt(IndexInput input) throws IOException {
    return (int) readVarLong(input);
  }

  private static long readVarLong(IndexInput input) throws IOException {
    long word = input.readLong();
    int length = Long.numberOfTrailingZeros(word) + 1;
    input.seek(input.getFilePointer() - Long.BYTES + length);
    return (word & -1L >>> -(length * Byte.SIZE)) >>> length;
  }
}
