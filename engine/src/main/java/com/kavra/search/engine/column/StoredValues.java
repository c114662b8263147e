package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.VersionedArray.ABSENT;

import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.postings.file.CheckedFile;
import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.PackedInts;
import com.kavra.search.engine.postings.file.RecordReader;
import com.kavra.search.engine.postings.file.RecordWriter;
import java.io.IOException;
import java.util.stream.LongStream;
import org.apache.lucene.util.packed.PackedLongValues;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StoredColumn} whose documents are those of a segment, or the elements of one of its
 * nested levels. Each document with a value has an <em>entry</em>.
 */
record StoredValues(CheckedFile file, Layout layout) implements StoredColumn {
  /** A bucket of the directory has about this many entries, which share a line or two. */
  private static final int BUCKET_ENTRY_COUNT = 8;

  /**
   * The arrays of a column.
   *
   * @param documents that of each entry; empty if every document has one
   * @param directory the first entry of each bucket of documents, and then the number of entries
   * @param ends for each entry, twice the index after its last value, plus 1 if it is a list; empty
   *     if none is
   * @param blockBounds the minimum and the maximum of each block of documents; may be empty
   */
  record Layout(
      int documentCount,
      int entryCount,
      PackedLongs documents,
      PackedLongs directory,
      PackedLongs ends,
      PackedLongs values,
      PackedLongs blockBounds) {
    void writeTo(RecordWriter output) {
      output.writeVarLong(documentCount);
      output.writeVarLong(entryCount);
      documents.writeTo(output);
      directory.writeTo(output);
      ends.writeTo(output);
      values.writeTo(output);
      blockBounds.writeTo(output);
    }

    static Layout readFrom(RecordReader input) {
      return new Layout(
          input.readVarInt(),
          input.readVarInt(),
          PackedLongs.readFrom(input),
          PackedLongs.readFrom(input),
          PackedLongs.readFrom(input),
          PackedLongs.readFrom(input),
          PackedLongs.readFrom(input));
    }
  }

  @Override
  public EntryReader openReader() {
    return new EntryReader(file, layout);
  }

  @Override
  public boolean isMultiValued() {
    return layout.ends.count() > 0;
  }

  @Override
  public long getMinimum() {
    return layout.values.minimum();
  }

  @Override
  public long getMaximum() {
    return layout.values.maximum();
  }

  int getValueCount() {
    return layout.values.count();
  }

  private static int computeBucketShift(int documentCount, int entryCount) {
    long bucketSize = (long) BUCKET_ENTRY_COUNT * documentCount / Math.max(1, entryCount);
    return Math.min(Integer.SIZE - 2, PackedInts.computeBitWidth(bucketSize / 2));
  }

  /** Appends one column to a file. It holds the documents and ends compressed on the heap. */
  static final class Writer {
    private final CheckedOutput output;
    private final PackedLongs.Writer values;
    private final PackedLongValues.Builder documents = PackedLongValues.monotonicBuilder(0);
    private final PackedLongValues.Builder ends = PackedLongValues.monotonicBuilder(0);
    private final @Nullable ColumnBounds blockBounds;
    private boolean hasList;

    /** Creates a writer that replaces a value beyond the bounds by the nearer one. */
    Writer(long minimum, long maximum, boolean hasBlockBounds, CheckedOutput output) {
      blockBounds = hasBlockBounds ? new ColumnBounds(/* hasBlocks= */ true) : null;
      this.output = output;
      values = new PackedLongs.Writer(minimum, maximum, output);
    }

    /** Adds the first {@code count} of {@code added}, for a document after all earlier ones. */
    void addEntry(int document, long[] added, int count, boolean isList) throws IOException {
      for (int i = 0; i < count; i++) {
        values.addValue(added[i]);
        if (blockBounds != null) {
          blockBounds.addValue(document, added[i]);
        }
      }
      documents.add(document);
      ends.add(2L * values.getCount() + (isList ? 1 : 0));
      hasList |= isList;
    }

    Layout finishColumn(int documentCount) throws IOException {
      PackedLongs valueArray = values.finishArray();
      PackedLongValues entries = documents.build();
      int entryCount = (int) entries.size();
      boolean isFull = entryCount == documentCount;
      return new Layout(
          documentCount,
          entryCount,
          isFull ? PackedLongs.EMPTY : writeArray(entries, documentCount),
          isFull ? PackedLongs.EMPTY : writeDirectory(entries, documentCount),
          hasList ? writeArray(ends.build(), 2L * valueArray.count() + 1) : PackedLongs.EMPTY,
          valueArray,
          blockBounds == null
              ? PackedLongs.EMPTY
              : writeBounds(blockBounds.getBlockBounds(), valueArray, documentCount));
    }

    /** An empty block gets the highest value as its minimum, and the lowest as its maximum. */
    private PackedLongs writeBounds(long[] bounds, PackedLongs valueArray, int documentCount)
        throws IOException {
      PackedLongs.Writer writer =
          new PackedLongs.Writer(valueArray.minimum(), valueArray.maximum(), output);
      int count =
          Math.min(bounds.length, 2 * Math.ceilDiv(documentCount, NumericColumn.BLOCK_SIZE));
      for (int index = 0; index < count; index++) {
        writer.addValue(bounds[index]);
      }
      return writer.finishArray();
    }

    private PackedLongs writeArray(PackedLongValues array, long maximum) throws IOException {
      return PackedLongs.writeValues(
          LongStream.range(0, array.size()).map(array::get).iterator(), maximum, output);
    }

    private PackedLongs writeDirectory(PackedLongValues entries, int documentCount)
        throws IOException {
      int entryCount = (int) entries.size();
      int shift = computeBucketShift(documentCount, entryCount);
      PackedLongs.Writer directory = new PackedLongs.Writer(0, entryCount, output);
      for (int bucket = 0, entry = 0; bucket <= (documentCount >>> shift) + 1; bucket++) {
        while (entry < entryCount && entries.get(entry) >>> shift < bucket) {
          entry++;
        }
        directory.addValue(entry);
      }
      return directory.finishArray();
    }
  }

  /** Reads by document, or by the index of a value. */
  static final class EntryReader implements Reader {
    private final int documentCount;
    private final int entryCount;
    private final int bucketShift;
    private final boolean isFull;
    private final boolean hasLists;
    private final PackedLongs.Reader documents;
    private final PackedLongs.Reader directory;
    private final PackedLongs.Reader ends;
    private final PackedLongs.Reader values;
    private final PackedLongs.Reader blockBounds;
    private final int boundCount;

    // No document from soughtDocument up to entryDocument, which is that of entry, has a value.
    private int soughtDocument = -1;
    private int entryDocument = -1;
    private int entry = -1;

    private int listStart;

    /** The last result of {@link #findEntryOfValue}. */
    private int valueEntry;

    private EntryReader(CheckedFile file, Layout layout) {
      documentCount = layout.documentCount;
      entryCount = layout.entryCount;
      bucketShift = computeBucketShift(documentCount, entryCount);
      isFull = entryCount == documentCount;
      hasLists = layout.ends.count() > 0;
      documents = layout.documents.openReader(file);
      directory = layout.directory.openReader(file);
      ends = layout.ends.openReader(file);
      values = layout.values.openReader(file);
      blockBounds = layout.blockBounds.openReader(file);
      boundCount = layout.blockBounds.count();
    }

    @Override
    public int findNextDocument(int document) {
      if (document < soughtDocument || document > entryDocument) {
        seekDocument(document);
      }
      return entryDocument;
    }

    @Override
    public long getFlatValue(int document) {
      if (isFull && !hasLists) {
        return document < documentCount ? values.getValue(document) : ABSENT;
      }
      if (findNextDocument(document) != document) {
        return ABSENT;
      }
      if (!hasLists) {
        return values.getValue(entry);
      }
      long end = ends.getValue(entry);
      return (end & 1) == 0 ? values.getValue((int) (end >>> 1) - 1) : ABSENT;
    }

    @Override
    public void gatherFlatValues(int[] batch, int count, long[] target) {
      if (isFull && !hasLists) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
          sum += values.touchValue(Math.min(batch[i], documentCount - 1));
        }
        Prefetch.consume(sum);
      }
      for (int i = 0; i < count; i++) {
        target[i] = getFlatValue(batch[i]);
      }
    }

    @Override
    public void readFlatValues(int start, int count, long[] target) {
      if (isFull && !hasLists && start + count <= documentCount) {
        values.readValues(start, count, target);
      } else {
        Reader.super.readFlatValues(start, count, target);
      }
    }

    @Override
    public int locateList(int document) {
      if (!hasLists || findNextDocument(document) != document) {
        return 0;
      }
      listStart = getStart(entry);
      long end = ends.getValue(entry);
      return (end & 1) == 0 ? 0 : (int) (end >>> 1) - listStart;
    }

    @Override
    public long getListValue(int valueIndex) {
      return values.getValue(listStart + valueIndex);
    }

    @Override
    public long getBlockMinimum(int block) {
      return 2 * block < boundCount ? blockBounds.getValue(2 * block) : Long.MIN_VALUE;
    }

    @Override
    public long getBlockMaximum(int block) {
      return 2 * block < boundCount ? blockBounds.getValue(2 * block + 1) : Long.MAX_VALUE;
    }

    /** Returns one of all values, which are in the order of their documents. */
    long getValueAt(int index) {
      return values.getValue(index);
    }

    /** Returns the document of {@link #getValueAt}. Descending indexes are fastest. */
    int getDocumentAt(int index) {
      return getDocument(hasLists ? findEntryOfValue(index) : index);
    }

    private int findEntryOfValue(int index) {
      if (index >= getStart(valueEntry + 1)) {
        valueEntry = entryCount - 1;
      }
      while (getStart(valueEntry) > index) {
        valueEntry--;
      }
      return valueEntry;
    }

    private int getStart(int entryIndex) {
      return entryIndex == 0 ? 0 : (int) (ends.getValue(entryIndex - 1) >>> 1);
    }

    private int getDocument(int entryIndex) {
      if (entryIndex >= entryCount) {
        return Integer.MAX_VALUE;
      }
      return isFull ? entryIndex : (int) documents.getValue(entryIndex);
    }

    private void seekDocument(int document) {
      int found;
      if (isFull || document >= documentCount) {
        found = Math.min(document, entryCount);
      } else if (entry >= 0 && document > entryDocument && getDocument(entry + 1) >= document) {
        found = entry + 1;
      } else {
        found = searchBucket(document);
      }
      entryDocument = getDocument(found);
      entry = found;
      soughtDocument = document;
    }

    private int searchBucket(int document) {
      int low = (int) directory.getValue(document >>> bucketShift);
      int high = (int) directory.getValue((document >>> bucketShift) + 1);
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (documents.getValue(middle) < document) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
