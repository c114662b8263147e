package com.kavra.search.engine.buffer;

import com.kavra.search.engine.leaf.DocumentKey;
import com.kavra.search.engine.leaf.IdSlots;
import com.kavra.search.engine.leaf.LeafContent;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/**
 * The documents of a buffer chunk, and its id table. The table has one slot for each id and
 * partition, which holds the newest document; older ones, which older snapshots need, are chained
 * from it. A document adds no object to the heap. One thread adds, and any thread may read.
 */
final class BufferedDocuments {
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int MIN_CAPACITY = 16;

  // The words of a row.
  /** Where the id lies in the pages. The source record or a tombstone's time follows it. */
  private static final int LOCATION = 0;

  /** The length of the id above that of the source record, which is 0 for a tombstone. */
  private static final int LENGTHS = 1;

  /** The previous document with the same id and partition, or -1, above the partition's ordinal. */
  private static final int PREVIOUS_AND_PARTITION = 2;

  private static final int ID_HASH = 3;
  private static final int ROW_LENGTH = 4;

  private record Table(long[] rows, IdSlots layout, int[] slots) {
    static Table create(long[] rows) {
      IdSlots layout = IdSlots.forCapacity(rows.length / ROW_LENGTH);
      return new Table(rows, layout, new int[layout.slotCount()]);
    }
  }

  private final RecordPages pages = new RecordPages();
  private volatile Table table;
  private volatile int count;

  BufferedDocuments(int expectedCount) {
    table = Table.create(new long[Math.max(MIN_CAPACITY, expectedCount) * ROW_LENGTH]);
  }

  int getCount() {
    return count;
  }

  long getIdHash(int document) {
    return getWord(document, ID_HASH);
  }

  int getPartitionOrdinal(int document) {
    return (int) getWord(document, PREVIOUS_AND_PARTITION);
  }

  int getSourceRecordLength(int document) {
    return (int) getWord(document, LENGTHS);
  }

  /** Returns a view that is valid until {@link #releasePages}. */
  BytesRef getId(int document) {
    long location = getWord(document, LOCATION);
    int length = (int) (getWord(document, LENGTHS) >>> Integer.SIZE);
    return new BytesRef(pages.getPage(location), RecordPages.getOffset(location), length);
  }

  /** Returns a view that is valid until {@link #releasePages}. */
  BytesRef getSourceRecord(int document) {
    BytesRef id = getId(document);
    return new BytesRef(id.bytes, id.offset + id.length, getSourceRecordLength(document));
  }

  /** Returns when a tombstone was written, and 0 for a document. */
  long getDeletedAtMillis(int document) {
    BytesRef sourceRecord = getSourceRecord(document);
    return sourceRecord.length > 0
        ? 0
        : (long) BitUtil.VH_LE_LONG.get(sourceRecord.bytes, sourceRecord.offset);
  }

  /** Adds a document, or a tombstone if {@code sourceRecord} is empty. */
  void add(DocumentKey key, int partitionOrdinal, byte[] sourceRecord, long deletedAtMillis) {
    int document = count;
    int row = document * ROW_LENGTH;
    Table current = row < table.rows.length ? table : grow();
    int slot = findSlot(current, key, partitionOrdinal);
    long previousDocument = current.layout.getDocument(current.slots[slot]);
    current.rows[row + LOCATION] = storeRecord(key.id(), sourceRecord, deletedAtMillis);
    current.rows[row + LENGTHS] = (long) key.id().length << Integer.SIZE | sourceRecord.length;
    current.rows[row + PREVIOUS_AND_PARTITION] =
        previousDocument << Integer.SIZE | partitionOrdinal;
    current.rows[row + ID_HASH] = key.hash();
    SLOT.setRelease(current.slots, slot, current.layout.createEntry(key.hash(), document));
    count = document + 1;
  }

  /** See {@link LeafContent#findDocument}. */
  int find(DocumentKey key, int documentCount, IntPredicate filter) {
    Table current = table;
    IdSlots layout = current.layout;
    for (int slot = layout.getFirstSlot(key.hash()); ; slot = layout.getNextSlot(slot)) {
      int entry = (int) SLOT.getAcquire(current.slots, slot);
      if (entry == IdSlots.EMPTY) {
        return LeafContent.NOT_FOUND;
      }
      int document = layout.getDocument(entry);
      if (layout.matchesFingerprint(entry, key.hash()) && hasId(document, key.id())) {
        while (document >= documentCount) {
          document = (int) (getWord(document, PREVIOUS_AND_PARTITION) >> Integer.SIZE);
        }
        if (document >= 0 && filter.test(document)) {
          return document;
        }
      }
    }
  }

  /** See {@link LeafContent#guessDocuments}. */
  void guessDocuments(long[] idHashes, int[] documents) {
    Table current = table;
    current.layout.guessDocuments(
        slot -> (int) SLOT.getAcquire(current.slots, slot), idHashes, documents);
  }

  long getMemoryBytes() {
    Table current = table;
    return pages.getMemoryBytes()
        + (long) current.rows.length * Long.BYTES
        + (long) current.slots.length * Integer.BYTES;
  }

  void releasePages() {
    pages.releasePages();
  }

  private long getWord(int document, int word) {
    return table.rows[document * ROW_LENGTH + word];
  }

  private boolean hasId(int document, byte[] id) {
    return getId(document).bytesEquals(new BytesRef(id));
  }

  private long storeRecord(byte[] id, byte[] sourceRecord, long deletedAtMillis) {
    long location = pages.allocate(id.length + Math.max(sourceRecord.length, Long.BYTES));
    byte[] page = pages.getPage(location);
    int offset = RecordPages.getOffset(location);
    System.arraycopy(id, 0, page, offset, id.length);
    if (sourceRecord.length == 0) {
      BitUtil.VH_LE_LONG.set(page, offset + id.length, deletedAtMillis);
    } else {
      System.arraycopy(sourceRecord, 0, page, offset + id.length, sourceRecord.length);
    }
    return location;
  }

  private Table grow() {
    Table full = table;
    Table grown = Table.create(Arrays.copyOf(full.rows, full.rows.length * 2));
    for (int entry : full.slots) {
      if (entry != IdSlots.EMPTY) {
        int document = full.layout.getDocument(entry);
        int slot = grown.layout.getFirstSlot(getIdHash(document));
        while (grown.slots[slot] != IdSlots.EMPTY) {
          slot = grown.layout.getNextSlot(slot);
        }
        grown.slots[slot] = grown.layout.createEntry(getIdHash(document), document);
      }
    }
    table = grown;
    return grown;
  }

  /** Returns the slot of an id and partition, or the empty slot that it would take. */
  private int findSlot(Table current, DocumentKey key, int partitionOrdinal) {
    IdSlots layout = current.layout;
    for (int slot = layout.getFirstSlot(key.hash()); ; slot = layout.getNextSlot(slot)) {
      int entry = current.slots[slot];
      int document = layout.getDocument(entry);
      if (entry == IdSlots.EMPTY
          || (layout.matchesFingerprint(entry, key.hash())
              && getPartitionOrdinal(document) == partitionOrdinal
              && hasId(document, key.id()))) {
        return slot;
      }
    }
  }
}
