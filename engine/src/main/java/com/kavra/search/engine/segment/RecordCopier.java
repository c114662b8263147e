package com.kavra.search.engine.segment;

import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.permutation.DocumentPermutation;
import com.kavra.search.engine.segment.DocumentRow.StoredRecord;
import com.kavra.search.scheduler.PageCache;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Copies stored records from the source files that are not linked. It reads each file once, from
 * start to end, because the file may not be in memory. Confined to one background thread.
 */
final class RecordCopier {
  private static final int PAGE_SHIFT = 12;

  private final DocumentPermutation permutation;
  private final List<DocumentsWriter> writers;
  private final StepRunner runner;
  private final byte[] buffer = new byte[32 << 10];

  /** Creates a copier with one of {@code writers} for each output of {@code permutation}. */
  RecordCopier(DocumentPermutation permutation, List<DocumentsWriter> writers, StepRunner runner) {
    this.permutation = permutation;
    this.writers = writers;
    this.runner = runner;
  }

  void copyRecords(Segment input, int inputIndex) throws IOException {
    DocumentRows rows = input.getRows();
    if (IntStream.range(0, rows.getSourceFileCount())
        .filter(fileNumber -> rows.getSourceFileBytes(fileNumber) > 0)
        .noneMatch(
            number -> writers.stream().anyMatch(writer -> writer.copiesFrom(input, number)))) {
      return;
    }
    List<LongArrayList> keysByFile = listRecords(input, permutation.getNewNumbers(inputIndex));
    for (int fileNumber = 0; fileNumber < keysByFile.size(); fileNumber++) {
      if (!keysByFile.get(fileNumber).isEmpty()) {
        try (Arena arena = Arena.ofConfined()) {
          copyFromFile(
              rows,
              input.mapSourceFile(fileNumber, PageCache.Advice.SEQUENTIAL, arena),
              keysByFile.get(fileNumber));
        }
      }
    }
  }

  /** Returns, for each source file, the page of each record to copy above its new number. */
  private List<LongArrayList> listRecords(Segment input, int[] newNumbers) {
    DocumentRows rows = input.getRows();
    List<LongArrayList> keysByFile =
        Stream.generate(LongArrayList::new).limit(rows.getSourceFileCount()).toList();
    runner.mapRanges(
        newNumbers.length,
        (from, to) -> listRange(input, newNumbers, from, to),
        pairs -> {
          for (int i = 0; i < pairs.size(); i += 2) {
            keysByFile.get((int) pairs.getLong(i)).add(pairs.getLong(i + 1));
          }
        });
    return keysByFile;
  }

  /** Returns the file number and the key of each record to copy, in a range of old documents. */
  private LongArrayList listRange(Segment input, int[] newNumbers, int from, int to) {
    LongArrayList pairs = new LongArrayList();
    for (int document = from; document < to; document++) {
      int newNumber = newNumbers[document];
      if (newNumber != DocumentPermutation.SKIPPED) {
        StoredRecord stored = input.getRows().readRow(document).stored();
        DocumentsWriter writer = writers.get(permutation.findOutputIndex(newNumber));
        if (writer.copiesFrom(input, stored.fileNumber())) {
          pairs.add(stored.fileNumber());
          pairs.add(stored.offset() >>> PAGE_SHIFT << Integer.SIZE | newNumber);
        }
      }
    }
    return pairs;
  }

  private void copyFromFile(DocumentRows rows, MappedFile file, LongArrayList keys)
      throws IOException {
    Runnable cancellationCheck = runner.getCancellationCheck();
    // A page fault would read ahead for milliseconds, and delay every safepoint meanwhile.
    file.adviseAccess(PageCache.Advice.POPULATE);
    Arrays.sort(keys.elements(), 0, keys.size());
    for (int i = 0; i < keys.size(); i++) {
      cancellationCheck.run();
      int newNumber = (int) keys.getLong(i);
      StoredRecord stored = rows.readRow(permutation.getOldDocument(newNumber)).stored();

      int outputIndex = permutation.findOutputIndex(newNumber);
      int document = newNumber - permutation.getOutputs().get(outputIndex).start();
      writers.get(outputIndex).copyRecord(document, file, stored, buffer);
    }
  }
}
