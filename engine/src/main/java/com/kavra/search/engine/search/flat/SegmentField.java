package com.kavra.search.engine.search.flat;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.engine.column.UpdateLog;
import com.kavra.search.engine.forward.RowSource;
import com.kavra.search.engine.forward.TokenRows;
import com.kavra.search.engine.leaf.ByteStringTable;
import com.kavra.search.engine.postings.StoredField;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex;
import com.kavra.search.engine.postings.cooccurrence.FieldCooccurrences;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.rank.ColumnOrder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The forward index of one text field of a segment, with the {@link Lead}s and {@link SortedLead}s
 * that searches have asked for. Its terms are numbered from the most frequent. Thread-safe.
 *
 * <p>Both are kept until the segment goes. Once they have used their share of the cache, a search
 * that lacks one pays for a small one each time, and leaves a large one to the general executor.
 */
final class SegmentField implements FieldIndex, LeafValue {
  /** A lead up to this size costs less to build than a search by the general executor. */
  private static final int MAX_UNCACHED_LEAD_SIZE = 1 << 14;

  /** One in this many sorts is counted, so that they seldom write shared memory. */
  private static final int SORT_SAMPLING_PERIOD = 64;

  /** After this many counted sorts, the sorted leads of a column that none has used are freed. */
  private static final int SAMPLES_PER_SWEEP = 512;

  private static final long GROWTH_BYTES_PER_DOCUMENT = 80;
  private static final long BASE_GROWTH_BYTES = 64 << 20;
  private static final long MIN_CHARGE_BYTES = 64 << 10;

  private final FieldKey key;
  private final StoredField stored;
  private final TermTable terms;
  private final RowSource rows;
  private final @Nullable FieldCooccurrences cooccurrences;
  private final long baseBytes;
  private final AtomicReferenceArray<@Nullable Lead> leads;

  private final SignatureColumn signatures;
  private final AtomicInteger sampledSortCount = new AtomicInteger();

  private final Map<String, SortedLeadTable> sortedLeadTables = new ConcurrentHashMap<>();

  /** The heap of the leads and sorted leads. */
  @GuardedBy("this")
  private long usedBytes;

  /** At least {@link #usedBytes}. It grows in steps, since each replaces the cache's entry. */
  private volatile long chargedBytes;

  private volatile boolean isFull;

  /** What the cache holds for a field, from the highest gain for each byte. */
  enum Priority {
    /** Stored leads, and the ends of sorted leads. */
    HIGH(0),
    /** Signatures, and whole sorted leads. */
    MEDIUM(2),
    /** Leads on the heap. */
    LOW(8);

    /** The room that a reservation must leave to the higher priorities. */
    private final long spareBytesPerDocument;

    Priority(long spareBytesPerDocument) {
      this.spareBytesPerDocument = spareBytesPerDocument;
    }
  }

  /** The terms that have an id. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record TermTable(ByteStringTable ids, int[] documentCounts) {}

  SegmentField(
      FieldKey key,
      StoredField stored,
      TermTable terms,
      RowSource rows,
      @Nullable FieldCooccurrences cooccurrences) {
    this.key = key;
    this.stored = stored;
    this.terms = terms;
    this.rows = rows;
    this.cooccurrences = cooccurrences;
    this.leads = new AtomicReferenceArray<>(terms.documentCounts.length);
    this.signatures = new SignatureColumn(this, stored.getMaxDocument());
    this.baseBytes = terms.ids.getMemoryBytes() + 2L * Integer.BYTES * leads.length();
  }

  @Override
  public long getMemoryBytes() {
    return baseBytes + chargedBytes;
  }

  @Override
  public RowSource getRows() {
    return rows;
  }

  @Override
  public int findTermId(BytesRef term) {
    int termId = terms.ids.find(term.bytes, term.offset, term.length);
    if (termId != ByteStringTable.NOT_FOUND) {
      return termId;
    }
    return leads.length() == stored.getTermCount() ? ABSENT : TokenRows.NO_TERM;
  }

  @Override
  public void gatherSignatures(int[] documents, int count, long[] target, LeafContext context) {
    signatures.gatherSignatures(documents, count, target, context);
  }

  @Override
  public int estimateDocumentCount(int termId) {
    return terms.documentCounts[termId];
  }

  @Override
  public @Nullable Lead findLead(LeafClause clause, int rank, float minScore, LeafContext context) {
    int termId = clause.getTermId(rank);
    Lead lead = leads.getAcquire(termId);
    return lead != null ? lead : createLead(termId, context);
  }

  /** Returns the sorted leads for the column of {@code order}, or null if it can have none. */
  @Nullable SortedLeadTable findSortedLeads(ColumnOrder order, LeafContext context) {
    UpdateLog log = order.column().findUpdateLog(stored.getMaxDocument());
    if (log == null) {
      return null;
    }
    SortedLeadTable table = sortedLeadTables.get(order.sort().getFieldName());
    if (table == null || !table.isOf(log)) {
      if (!tryReserve(SortedLeadTable.estimateEmptyBytes(this), Priority.HIGH, context)) {
        return null;
      }
      table = new SortedLeadTable(this, log);
      SortedLeadTable replaced = sortedLeadTables.put(order.sort().getFieldName(), table);
      if (replaced != null) {
        replaced.releaseAll();
      }
    }
    table.markUsed();
    if (ThreadLocalRandom.current().nextInt(SORT_SAMPLING_PERIOD) == 0
        && sampledSortCount.incrementAndGet() % SAMPLES_PER_SWEEP == 0) {
      sortedLeadTables.values().forEach(SortedLeadTable::clearIfUnused);
    }
    return table;
  }

  /** Returns whether the cache still has this field, which a build must not put back otherwise. */
  boolean isCached(LeafContext context) {
    return context.findOptionalValue(key) == this;
  }

  int getMaxDocument() {
    return stored.getMaxDocument();
  }

  /** Returns the id from which no term has {@code minSize} documents. */
  int countTermsWithSize(int minSize) {
    int count = leads.length();
    while (count > 0 && estimateDocumentCount(count - 1) < minSize) {
      count--;
    }
    return count;
  }

  /** Returns the documents of a term, or of {@link SortedLeadTable#ALL_DOCUMENTS}. */
  SortedLeadBuilder.Source openSource(int termId, LeafContext context) {
    int maxDocument = stored.getMaxDocument();
    if (termId == SortedLeadTable.ALL_DOCUMENTS) {
      return new SortedLeadBuilder.Source(null, null, maxDocument, maxDocument);
    }
    if (leads.getAcquire(termId) == null) {
      Lead _ = createLead(termId, context);
    }
    // Positions are of no use unless later searches get the same lead.
    Lead lead = leads.getAcquire(termId);
    if (lead != null) {
      return new SortedLeadBuilder.Source(lead, null, lead.size, lead.size);
    }
    DocumentSet documents = openPostings(termId).getDocuments();
    return new SortedLeadBuilder.Source(
        null, new DocumentSetReader(documents), documents.getSize(), maxDocument);
  }

  private TermPostings openPostings(int termId) {
    return stored.findPostings(terms.ids.get(termId, new BytesRef()));
  }

  /** Charges the cache for {@code byteCount} more, and returns false if there is no room. */
  boolean tryReserve(long byteCount, Priority priority, LeafContext context) {
    long spareBytes = priority.spareBytesPerDocument * stored.getMaxDocument();
    boolean isReserved = tryReserve(byteCount, spareBytes, context);
    isFull = priority == Priority.HIGH ? !isReserved : isFull;
    return isReserved;
  }

  /** Returns whether the last sorted or stored lead that a search asked for had no room. */
  boolean isFull() {
    return isFull;
  }

  /** Reserves {@code byteCount} only if {@code spareBytes} more would fit too. */
  private boolean tryReserve(long byteCount, long spareBytes, LeafContext context) {
    synchronized (this) {
      long requiredBytes = usedBytes + byteCount;
      long newChargedBytes =
          requiredBytes <= chargedBytes
              ? chargedBytes
              : requiredBytes + Math.max(MIN_CHARGE_BYTES, requiredBytes / 16);
      long missingBytes = newChargedBytes - chargedBytes + spareBytes;
      long maxBytes = BASE_GROWTH_BYTES + GROWTH_BYTES_PER_DOCUMENT * stored.getMaxDocument();
      if (requiredBytes + spareBytes > maxBytes
          || (missingBytes > 0 && !context.hasRoomToExtendBuiltValue(missingBytes))) {
        return false;
      }
      usedBytes = requiredBytes;
      if (newChargedBytes == chargedBytes) {
        return true;
      }
      chargedBytes = newChargedBytes;
    }
    context.putBuiltValue(key, this);
    return true;
  }

  synchronized void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
  }

  private @Nullable Lead createLead(int termId, LeafContext context) {
    CooccurrenceIndex index =
        cooccurrences == null || termId >= cooccurrences.getTermCount()
            ? null
            : cooccurrences.findIndex(termId);
    if (index != null) {
      StoredLead lead = new StoredLead(index, termId, rows);
      return tryReserve(lead.getMemoryBytes(), Priority.HIGH, context)
          ? keepLead(termId, lead)
          : lead;
    }
    int size = terms.documentCounts[termId];
    long byteCount = HeapLead.estimateMemoryBytes(size);
    if (size <= HeapLeadBuilder.MAX_SIZE && tryReserve(byteCount, Priority.LOW, context)) {
      try {
        return keepLead(termId, buildHeapLead(termId, context));
      } catch (RuntimeException | OutOfMemoryError e) {
        releaseBytes(byteCount);
        throw e;
      }
    }
    return size <= MAX_UNCACHED_LEAD_SIZE ? buildHeapLead(termId, context) : null;
  }

  private Lead buildHeapLead(int termId, LeafContext context) {
    return HeapLeadBuilder.buildLead(
        DecodedTerm.decodePostings(openPostings(termId)), this, context);
  }

  private Lead keepLead(int termId, Lead lead) {
    if (!leads.compareAndSet(termId, null, lead)) {
      releaseBytes(lead.getMemoryBytes());
    }
    return lead;
  }
}
