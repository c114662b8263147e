package com.kavra.search.engine.segment;

import com.kavra.search.engine.leaf.LeafContent;
import java.util.LinkedHashMap;
import java.util.Map;

/** The sizes of the ids and source records that a new segment gets. Not thread-safe. */
final class RecordStatistics {
  /** The number and the stored bytes of the selected records in each source file of one input. */
  record FileUsage(int[] recordCounts, long[] storedBytes) {
    FileUsage(Segment input) {
      this(
          new int[input.getRows().getSourceFileCount()],
          new long[input.getRows().getSourceFileCount()]);
    }

    private FileUsage addAll(FileUsage other) {
      for (int fileNumber = 0; fileNumber < recordCounts.length; fileNumber++) {
        recordCounts[fileNumber] += other.recordCounts[fileNumber];
        storedBytes[fileNumber] += other.storedBytes[fileNumber];
      }
      return this;
    }
  }

  private final Map<Segment, FileUsage> usageByInput = new LinkedHashMap<>();
  private int maxIdLength;
  private int maxRecordLength;
  private long recordBytes;

  /** Measures the documents of {@code selected} from {@code from} to {@code to}, exclusive. */
  static RecordStatistics measureRange(SelectedSegment selected, int from, int to) {
    RecordStatistics statistics = new RecordStatistics();
    for (int document = from; document < to; document++) {
      selected.prefetchIfDue(document);
      statistics.addDocument(selected.getContent(document), selected.getOldDocument(document));
    }
    return statistics;
  }

  void addAll(RecordStatistics other) {
    other.usageByInput.forEach(
        (input, usage) -> usageByInput.merge(input, usage, FileUsage::addAll));
    maxIdLength = Math.max(maxIdLength, other.maxIdLength);
    maxRecordLength = Math.max(maxRecordLength, other.maxRecordLength);
    recordBytes += other.recordBytes;
  }

  private void addDocument(LeafContent content, int document) {
    if (content instanceof Segment input) {
      DocumentRow row = input.getRows().readRow(document);
      FileUsage usage = usageByInput.computeIfAbsent(input, FileUsage::new);
      usage.recordCounts[row.stored().fileNumber()]++;
      usage.storedBytes[row.stored().fileNumber()] += row.stored().length();
      addLengths(row.idLength(), row.recordLength());
    } else {
      addLengths(content.getId(document).length, content.getSourceRecordLength(document));
    }
  }

  Map<Segment, FileUsage> getUsageByInput() {
    return usageByInput;
  }

  /** Returns the total length of the source records before compression. */
  long getRecordBytes() {
    return recordBytes;
  }

  RowLayout createRowLayout() {
    return RowLayout.create(maxIdLength, maxRecordLength);
  }

  private void addLengths(int idLength, int recordLength) {
    maxIdLength = Math.max(maxIdLength, idLength);
    maxRecordLength = Math.max(maxRecordLength, recordLength);
    recordBytes += recordLength;
  }
}
