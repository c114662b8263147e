package com.kavra.search.engine.buffer;

import com.kavra.search.engine.TermIds;
import com.kavra.search.engine.forward.RowSource;
import com.kavra.search.engine.forward.Signatures;
import com.kavra.search.engine.forward.TokenRowWriter;
import com.kavra.search.engine.forward.TokenRows;
import com.kavra.search.engine.leaf.ByteStringTable;
import com.kavra.search.engine.postings.FieldLengths;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.Executor;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of one text or keyword field in one buffer chunk. New tokens go to an unindexed tail,
 * which is moved into postings lists when it reaches its limit, so that the cost of reading a term
 * follows its own frequency and not the size of the chunk. See journal/write-buffer.md.
 *
 * <p>One thread at a time adds tokens, one moves full tails into the lists, and any thread may
 * read.
 */
public final class BufferField implements FieldLengths {
  /** The objects of an empty field. */
  private static final int OVERHEAD_BYTES = 512;

  private static final int MAX_DOCUMENTS_PER_ROW = 8;
  private static final int SPARE_ROW_COUNT = 16;

  private final boolean hasPositions;
  private final int maxTailTokenCount;
  private final ByteStringTable terms;
  private final SortedTermIds sortedTermIds;
  private final BufferTermIds keywordIds;
  private final PostingsLists lists;

  /** The oldest tail that is not in the lists. No later one holds a published document. */
  private volatile UnindexedTail tail = new UnindexedTail(0, 0);

  /** The tail that takes new tokens. */
  private UnindexedTail newestTail = tail;

  /** Each document's token count plus 1, and 0 if it lacks the field. */
  private volatile char[] lengths = new char[0];

  /** Null unless this is a short text field that many documents have, with one term a position. */
  private volatile @Nullable TokenRowWriter rows;

  private volatile long[] signatures = {};
  private int rowCount;

  BufferField(boolean hasPositions, int maxTailTokenCount, int expectedTermCount, SlicePool pool) {
    this.hasPositions = hasPositions;
    this.maxTailTokenCount = maxTailTokenCount;
    terms = new ByteStringTable(expectedTermCount);
    sortedTermIds = new SortedTermIds(terms);
    keywordIds = new BufferTermIds(terms);
    lists = new PostingsLists(pool, expectedTermCount);
    rows =
        hasPositions && maxTailTokenCount != BufferChunk.UNLIMITED_TAIL
            ? new TokenRowWriter()
            : null;
  }

  @Override
  public int get(int document) {
    char[] current = lengths;
    return document < current.length ? current[document] - 1 : MISSING;
  }

  /** Returns the term of each document, or null unless this is a single-valued keyword field. */
  public @Nullable TermIds findTermIds() {
    return hasPositions || keywordIds.isMultiValued() ? null : keywordIds;
  }

  /**
   * Returns the forward index, whose term ids are those of {@link #findTermId}, if there is one.
   */
  public @Nullable RowSource findRows() {
    TokenRowWriter writer = rows;
    return writer == null ? null : writer.openRows();
  }

  /** Returns the id of {@code term}, or {@link ByteStringTable#NOT_FOUND}. */
  public int findTermId(BytesRef term) {
    return terms.find(term.bytes, term.offset, term.length);
  }

  /** Returns the occurrences of a term, except those in the tail. */
  public int estimateOccurrenceCount(int termId) {
    return lists.getEntryCount(termId);
  }

  /**
   * Returns the document of each occurrence of a term in the first {@code documentCount} documents,
   * ascending.
   */
  public IntsRef listOccurrenceDocuments(int termId, int documentCount) {
    IntsRefBuilder entries = new IntsRefBuilder();
    readOccurrences(termId, new PostingsLists.Cursor(), documentCount, entries);
    int[] values = entries.ints();
    int count = 0;
    for (int i = 0; i < entries.length(); i++) {
      // An escaped position reads as a negative document.
      values[count] = Occurrences.getDocument(values[i]);
      count += ~values[count] >>> 31;
    }
    entries.setLength(count);
    return entries.get();
  }

  /** Returns the {@linkplain Signatures signature} of each document that has a row. */
  public long[] getSignatures() {
    return signatures;
  }

  /**
   * Adds the tokens that {@code document} has in this field. Documents come in increasing order.
   */
  void addTokens(
      int document, DocumentTokens tokens, DocumentTokens.Field range, Executor inversionExecutor) {
    terms.addRange(tokens.getTerms(), range.start(), range.end());
    UnindexedTail currentTail = newestTail;
    int tokenCount = range.end() - range.start();
    currentTail.reserveTokens(
        tokenCount > Occurrences.ESCAPED_POSITION ? 2 * tokenCount : tokenCount);
    for (int i = range.start(); i < range.end(); i++) {
      int termId = tokens.getTerms().getId(i);
      int position = hasPositions ? tokens.getPosition(i) : 0;
      currentTail.append(termId, Occurrences.createEntry(document, position));
      if (position >= Occurrences.ESCAPED_POSITION) {
        currentTail.append(termId, ~position);
      }
      if (!hasPositions) {
        keywordIds.addTerm(document, termId);
      }
    }
    setLength(document, range.length());
    addRow(document, tokens, range);
    currentTail.publish();
    if (currentTail.getTokenCount() >= maxTailTokenCount) {
      invertTail(document + 1, maxTailTokenCount + maxTailTokenCount / 2, inversionExecutor);
    }
  }

  /**
   * Starts an empty tail at {@code nextDocument}, and has the previous one moved into the lists.
   */
  void invertTail(int nextDocument, int newCapacity, Executor inversionExecutor) {
    UnindexedTail fullTail = newestTail;
    UnindexedTail nextTail = new UnindexedTail(nextDocument, newCapacity);
    newestTail = nextTail;
    inversionExecutor.execute(
        () -> {
          fullTail.invertInto(lists);
          tail = nextTail;
        });
  }

  /** Loads the lists of a range of {@code termIds}, with the cache misses overlapped. */
  int touchLists(int[] termIds, int from, int to) {
    return lists.touchLists(termIds, from, to);
  }

  /** Like {@link #touchLists}, for the bytes of the terms. */
  int touchTerms(int[] termIds, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += (int) terms.getSortPrefix(termIds[i]);
    }
    return sum;
  }

  boolean hasPositions() {
    return hasPositions;
  }

  ByteStringTable getTerms() {
    return terms;
  }

  SortedTermIds getSortedTermIds() {
    return sortedTermIds;
  }

  /**
   * Sets {@code entries} to a term's occurrences in the first {@code documentCount} documents. It
   * may leave out those that an earlier call with the same {@code cursor} returned.
   */
  void readOccurrences(
      int termId, PostingsLists.Cursor cursor, int documentCount, IntsRefBuilder entries) {
    // The tail is read first: the lists then hold at least everything before it.
    UnindexedTail currentTail = tail;
    lists.copyList(termId, cursor, documentCount, entries);
    if (documentCount > currentTail.getFirstDocument()) {
      truncate(entries, currentTail.getFirstDocument());
      currentTail.scan(termId, entries);
    }
    truncate(entries, documentCount);
  }

  /** See {@link PostingsLists#findPartEnd}. */
  int findPartEnd(int termId, PostingsLists.Cursor cursor, int firstDocument) {
    return lists.findPartEnd(termId, cursor, firstDocument);
  }

  long getMemoryBytes() {
    TokenRowWriter rowWriter = rows;
    return OVERHEAD_BYTES
        + terms.getMemoryBytes()
        + lists.getMemoryBytes()
        + tail.getMemoryBytes()
        + keywordIds.getMemoryBytes()
        + (long) signatures.length * Long.BYTES
        + (rowWriter == null ? 0 : rowWriter.getMemoryBytes())
        + (long) lengths.length * Character.BYTES;
  }

  /** Writes the lengths and occurrences of the first {@code documentCount} documents. */
  void writeTo(DataOutput output, int documentCount) throws IOException {
    for (int document = 0; document < documentCount; document++) {
      output.writeZInt(get(document));
    }
    int termCount = terms.getCount();
    output.writeVInt(termCount);
    BytesRef term = new BytesRef();
    IntsRefBuilder entries = new IntsRefBuilder();
    byte[] entryBytes = {};
    for (int termId = 0; termId < termCount; termId++) {
      terms.get(termId, term);
      output.writeVInt(term.length);
      output.writeBytes(term.bytes, term.offset, term.length);
      readOccurrences(termId, new PostingsLists.Cursor(), documentCount, entries);
      output.writeVInt(entries.length());
      entryBytes = ArrayUtil.growNoCopy(entryBytes, entries.length() * Integer.BYTES);
      for (int i = 0; i < entries.length(); i++) {
        BitUtil.VH_LE_INT.set(entryBytes, i * Integer.BYTES, entries.intAt(i));
      }
      output.writeBytes(entryBytes, entries.length() * Integer.BYTES);
    }
  }

  /** Fills this empty field from the output of {@link #writeTo}. */
  void readFrom(DataInput input, int documentCount) throws IOException {
    for (int document = 0; document < documentCount; document++) {
      int length = input.readZInt();
      setLength(document, length);
      if (length != MISSING) {
        appendRow(document, /* positionCount= */ length, length);
      }
    }
    for (int remainingTerms = input.readVInt(); remainingTerms > 0; remainingTerms--) {
      byte[] term = new byte[input.readVInt()];
      input.readBytes(term, 0, term.length);
      int termId = terms.add(term, 0, term.length);
      for (int remainingEntries = input.readVInt(); remainingEntries > 0; remainingEntries--) {
        int entry = input.readInt();
        lists.append(termId, entry);
        if (!hasPositions) {
          keywordIds.addTerm(Occurrences.getDocument(entry), termId);
        } else if (Occurrences.getPosition(entry) == Occurrences.ESCAPED_POSITION) {
          rows = null;
        } else {
          setRowTerm(Occurrences.getDocument(entry), Occurrences.getPosition(entry), termId);
        }
      }
    }
    for (int document = 0; document < documentCount; document++) {
      if (get(document) != MISSING) {
        setSignature(document);
      }
    }
    newestTail = new UnindexedTail(documentCount, 0);
    tail = newestTail;
  }

  private void addRow(int document, DocumentTokens tokens, DocumentTokens.Field range) {
    int lastPosition = range.end() == range.start() ? -1 : tokens.getPosition(range.end() - 1);
    appendRow(document, lastPosition + 1L, range.length());
    for (int i = range.start(); i < range.end() && rows != null; i++) {
      setRowTerm(document, tokens.getPosition(i), tokens.getTerms().getId(i));
    }
    setSignature(document);
  }

  private void appendRow(int document, long positionCount, int length) {
    TokenRowWriter writer = rows;
    // Each document takes an address, whether or not it has the field.
    boolean isSparse = document > MAX_DOCUMENTS_PER_ROW * (++rowCount + SPARE_ROW_COUNT);
    if (writer != null && (isSparse || !writer.tryAppendRow(document, positionCount, length))) {
      rows = null;
    } else if (writer != null && document >= signatures.length) {
      signatures = Arrays.copyOf(signatures, Math.max(document + 1, 2 * signatures.length));
    }
  }

  private void setRowTerm(int document, int position, int termId) {
    TokenRowWriter writer = rows;
    if (writer != null
        && termId < TokenRows.MAX_TERM_COUNT
        && !writer.trySetTerm(document, position, termId)) {
      rows = null;
    }
  }

  /** Follows the last term of the row of {@code document}. */
  private void setSignature(int document) {
    TokenRowWriter writer = rows;
    if (writer != null) {
      signatures[document] = writer.computeSignature(document);
    }
  }

  private void setLength(int document, int length) {
    char[] current = lengths;
    if (document >= current.length) {
      current = Arrays.copyOf(current, Math.max(document + 1, current.length * 2));
      lengths = current;
    }
    current[document] = (char) (length + 1);
  }

  /** Removes the entries of the documents from {@code documentLimit} on. */
  private static void truncate(IntsRefBuilder entries, int documentLimit) {
    for (int i = entries.length() - 1; i >= 0; i--) {
      int document = Occurrences.getDocument(entries.intAt(i));
      if (document >= documentLimit) {
        entries.setLength(i);
      } else if (document >= 0) {
        return;
      }
    }
  }
}
