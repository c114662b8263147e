package com.kavra.search.engine.buffer;

import com.kavra.search.engine.leaf.DocumentKey;
import com.kavra.search.engine.leaf.IdSlots;
import com.kavra.search.engine.leaf.LeafContent;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The documents of a buffer chunk, and its id table. The table has one slot for each id and
 * partition, which holds the newest document; older ones, which older snapshots need, are chained
 * from it. One thread adds, and any thread may read.
 */
final class BufferedDocuments {
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int INITIAL_CAPACITY = 16;
  private static final int OVERHEAD_BYTES_PER_DOCUMENT = 96;

  /** One document or tombstone. {@code previousDocument} has the same id and partition. */
  record Row(
      byte[] id,
      long idHash,
      int partitionOrdinal,
      byte[] sourceRecord,
      long deletedAtMillis,
      int previousDocument) {}

  private record Table(Row[] rows, IdSlots layout, int[] slots) {
    static Table create(Row[] rows) {
      IdSlots layout = IdSlots.forCapacity(rows.length);
      return new Table(rows, layout, new int[layout.slotCount()]);
    }
  }

  private volatile Table table = Table.create(new Row[INITIAL_CAPACITY]);
  private volatile int count;
  private long memoryBytes;

  int getCount() {
    return count;
  }

  Row get(int document) {
    return table.rows[document];
  }

  void add(DocumentKey key, int partitionOrdinal, byte[] sourceRecord, long deletedAtMillis) {
    int document = count;
    Table current = document < table.rows.length ? table : grow();
    int slot = findSlot(current, key.id(), key.hash(), partitionOrdinal);
    int previousDocument = current.layout.getDocument(current.slots[slot]);
    current.rows[document] =
        new Row(
            key.id(),
            key.hash(),
            partitionOrdinal,
            sourceRecord,
            deletedAtMillis,
            previousDocument);
    SLOT.setRelease(current.slots, slot, current.layout.createEntry(key.hash(), document));
    memoryBytes += OVERHEAD_BYTES_PER_DOCUMENT + key.id().length + sourceRecord.length;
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
      if (layout.matchesFingerprint(entry, key.hash())
          && Arrays.equals(current.rows[document].id, key.id())) {
        while (document >= documentCount) {
          document = current.rows[document].previousDocument;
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
    return memoryBytes;
  }

  private Table grow() {
    Row[] oldRows = table.rows;
    Table grown = Table.create(Arrays.copyOf(oldRows, oldRows.length * 2));
    for (int document = 0; document < oldRows.length; document++) {
      Row row = oldRows[document];
      int slot = findSlot(grown, row.id, row.idHash, row.partitionOrdinal);
      grown.slots[slot] = grown.layout.createEntry(row.idHash, document);
    }
    table = grown;
    return grown;
  }

  /** Returns the slot of an id and partition, or the empty slot that it would take. */
  private static int findSlot(Table table, byte[] id, long idHash, int partitionOrdinal) {
    IdSlots layout = table.layout;
    for (int slot = layout.getFirstSlot(idHash); ; slot = layout.getNextSlot(slot)) {
      int entry = table.slots[slot];
      if (entry == IdSlots.EMPTY) {
        return slot;
      }
      if (layout.matchesFingerprint(entry, idHash)) {
        Row row = table.rows[layout.getDocument(entry)];
        if (row.partitionOrdinal == partitionOrdinal && Arrays.equals(row.id, id)) {
          return slot;
        }
      }
    }
  }
}
