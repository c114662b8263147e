package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.engine.postings.file.RecordWriter;
import com.kavra.search.engine.postings.file.UnitBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/**
 * Consecutive terms of one field in their stored form, on the heap. Only the offsets of their
 * postings are missing, which {@link #writeTo} inserts. Not thread-safe.
 */
public final class EncodedTerms {
  private static final int INLINE = -1;

  /**
   * One term.
   *
   * @param postingsOffset relative to {@link #postings}, or {@link #INLINE}
   * @param offsetIndex where in {@link #records} the absolute offset belongs
   */
  private record Entry(int hash, long postingsOffset, int offsetIndex, int recordEnd) {}

  private final OutputField field;
  private final List<Entry> entries = new ArrayList<>();
  private final RecordWriter records = new RecordWriter();
  private final UnitBuffer postings = new UnitBuffer();
  private final StoredPostings.Writer postingsWriter;
  private int maxLaterPositionCount;

  public EncodedTerms(OutputField field) {
    this.field = field;
    this.postingsWriter = new StoredPostings.Writer(field.layout(), postings);
  }

  int getMaxLaterPositionCount() {
    return maxLaterPositionCount;
  }

  public boolean isFull() {
    return records.getLength() + postings.getOffset() >= CheckedOutput.BUFFER_BYTES;
  }

  /**
   * Adds the next term in byte order. {@code buffer} has documents, in ascending order, and may be
   * overwritten.
   */
  public void addTerm(BytesRef term, PostingsBuffer buffer) {
    int hash = TermDictionary.computeHash(term, field.hashSeed());
    records.writeBytes(term);
    if (InlinePostings.canStore(buffer)) {
      records.writeByte(buffer.size);
      InlinePostings.write(buffer, field.layout(), records);
      entries.add(new Entry(hash, INLINE, records.getLength(), records.getLength()));
      return;
    }
    maxLaterPositionCount = Math.max(maxLaterPositionCount, buffer.getLaterPositionCount());
    records.writeByte(0);
    records.writeVarLong(buffer.size);
    int offsetIndex = records.getLength();
    long postingsOffset = postings.getOffset();
    postingsWriter.writeTerm(
        buffer,
        field.layout().hasPositions() ? buffer.buildTiers(field) : ImpactTiers.UNBOUNDED,
        records);
    entries.add(new Entry(hash, postingsOffset, offsetIndex, records.getLength()));
  }

  /** Appends the terms to the files of their segment. Called once. */
  void writeTo(TermDictionaryWriter dictionary, CheckedOutput postingsFile) throws IOException {
    long fileOffset = postings.getOffset() == 0 ? 0 : postingsFile.writeUnits(postings);
    RecordWriter record = new RecordWriter();
    int recordStart = 0;
    for (Entry entry : entries) {
      record.copyRange(records, recordStart, entry.offsetIndex);
      if (entry.postingsOffset != INLINE) {
        record.writeVarLong(fileOffset + entry.postingsOffset);
        record.copyRange(records, entry.offsetIndex, entry.recordEnd);
      }
      dictionary.addTerm(record, entry.hash);
      recordStart = entry.recordEnd;
    }
  }
}
