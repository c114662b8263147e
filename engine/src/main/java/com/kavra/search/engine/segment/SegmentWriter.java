package com.kavra.search.engine.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.kavra.search.engine.leaf.IdSlots;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.PostingsMerger;
import com.kavra.search.engine.postings.PostingsMerger.FieldInput;
import com.kavra.search.engine.postings.PostingsWriter;
import com.kavra.search.engine.segment.DocumentSelection.Input;
import com.kavra.search.engine.source.SourceDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.lucene.store.TrackingDirectoryWrapper;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link DocumentSelection} as segments. Flushes, merges and exports differ only in their
 * selection. Runs on a background thread, and leaves durability to checkpoints.
 */
public final class SegmentWriter {

  private final WorkingDirectory workingDirectory;
  private final SelectedSegment selection;
  private final TrackingDirectoryWrapper directory;
  private final String baseName;
  private final Runnable cancellationCheck;
  private final List<String> linkNames = new ArrayList<>();

  private SegmentWriter(
      WorkingDirectory workingDirectory, SelectedSegment selection, Runnable cancellationCheck) {
    this.workingDirectory = workingDirectory;
    this.selection = selection;
    this.directory = new TrackingDirectoryWrapper(workingDirectory.getDirectory());
    this.baseName = workingDirectory.createBaseName();
    this.cancellationCheck = cancellationCheck;
  }

  /**
   * Writes and opens a segment for each output of {@code selection}, or leaves no file behind.
   *
   * @param sharedDictionary the dictionary to use, unless the selection can train a better one
   * @param minLinkedRecordCount a source file with fewer selected records is copied, not linked
   * @param cancellationCheck called often; it throws to stop the work
   */
  public static List<Segment> write(
      WorkingDirectory workingDirectory,
      DocumentSelection selection,
      @Nullable SourceDictionary sharedDictionary,
      int minLinkedRecordCount,
      Runnable cancellationCheck)
      throws IOException {
    verifyPostings(selection);
    List<SegmentWriter> writers =
        selection.getSegments().stream()
            .map(selected -> new SegmentWriter(workingDirectory, selected, cancellationCheck))
            .toList();
    List<Segment> segments = new ArrayList<>();
    try {
      for (SegmentWriter writer : writers) {
        writer.writeDocuments(sharedDictionary, minLinkedRecordCount);
      }
      writePostings(selection, writers, cancellationCheck);
      // Otherwise damage during the merge would get a valid checksum in the output.
      verifyPostings(selection);
      for (SegmentWriter writer : writers) {
        segments.add(Segment.open(workingDirectory, writer.listCreatedFiles()));
      }
      return segments;
    } catch (IOException | RuntimeException e) {
      for (Segment segment : segments) {
        segment.delete();
      }
      for (SegmentWriter writer : writers) {
        workingDirectory.delete(writer.listCreatedFiles());
      }
      throw e;
    }
  }

  private static void verifyPostings(DocumentSelection selection) throws IOException {
    for (Input input : selection.getInputs()) {
      if (input.content() instanceof Segment segment) {
        segment.verifyPostings();
      }
    }
  }

  private void writeDocuments(@Nullable SourceDictionary sharedDictionary, int minLinkedRecordCount)
      throws IOException {
    IntSummaryStatistics idLengths = new IntSummaryStatistics();
    IntSummaryStatistics recordLengths = new IntSummaryStatistics();
    selection.visitAll(
        (content, document) -> {
          idLengths.accept(content.getId(document).length);
          recordLengths.accept(content.getSourceRecordLength(document));
        });
    RowLayout rowLayout = RowLayout.create(Math.max(0, idLengths.getMax()), recordLengths.getMax());
    SourceDictionary dictionary = chooseDictionary(sharedDictionary, recordLengths.getSum());
    LinkedSourceFiles linkedFiles =
        new LinkedSourceFiles(selection, dictionary, minLinkedRecordCount);
    linkSourceFiles(linkedFiles);
    writeFiles(createMetadata(rowLayout, dictionary, linkedFiles), linkedFiles);
  }

  private LeafFiles listCreatedFiles() {
    return new LeafFiles(
        baseName,
        Stream.concat(directory.getCreatedFiles().stream(), linkNames.stream())
            .map(fileName -> fileName.substring(baseName.length() + 1))
            .sorted()
            .toList());
  }

  private SegmentMetadata createMetadata(
      RowLayout rowLayout, SourceDictionary dictionary, LinkedSourceFiles linkedFiles) {
    return new SegmentMetadata(
        selection.getDocumentCount(),
        selection.getLiveDocumentLimit(),
        selection.isClustered(),
        rowLayout,
        Stream.concat(Stream.of(UUID.randomUUID()), linkedFiles.getWriterIds().stream()).toList(),
        linkedFiles.getUnreferencedBytes(),
        dictionary,
        selection.copyPartitions());
  }

  private SourceDictionary chooseDictionary(
      @Nullable SourceDictionary sharedDictionary, long totalRecordBytes) throws IOException {
    long sampleBytes = Math.min(totalRecordBytes, SourceDictionary.MAX_SAMPLE_BYTES);
    return sharedDictionary != null && sharedDictionary.getSampleBytes() * 2L > sampleBytes
        ? sharedDictionary
        : trainDictionary(totalRecordBytes);
  }

  /** Trains on records spread evenly over the selection. */
  private SourceDictionary trainDictionary(long totalRecordBytes) throws IOException {
    long stride = Math.max(1, totalRecordBytes / SourceDictionary.MAX_SAMPLE_BYTES);
    List<byte[]> samples = new ArrayList<>();
    selection.visitLiveDocuments(
        (content, document) -> {
          if ((content.getIdHash(document) >>> Integer.SIZE) % stride == 0) {
            samples.add(BytesRef.deepCopyOf(content.readSourceRecord(document)).bytes);
          }
        });
    return SourceDictionary.train(samples);
  }

  private void linkSourceFiles(LinkedSourceFiles linkedFiles) throws IOException {
    for (String fileName : linkedFiles.getFileNames()) {
      String linkName = baseName + "." + SegmentMetadata.getSourceExtension(linkNames.size() + 1);
      workingDirectory.linkFile(fileName, linkName);
      linkNames.add(linkName);
    }
  }

  private void writeFiles(SegmentMetadata metadata, LinkedSourceFiles linkedFiles)
      throws IOException {
    SegmentMetadata.METADATA_FORMAT.write(
        directory, baseName + "." + SegmentMetadata.METADATA_EXTENSION, metadata::writeTo);
    SegmentMetadata.DOCUMENTS_FORMAT.write(
        directory,
        baseName + "." + SegmentMetadata.DOCUMENTS_EXTENSION,
        documents -> {
          SegmentMetadata.SOURCE_FORMAT.write(
              directory,
              baseName
                  + "."
                  + SegmentMetadata.getSourceExtension(LinkedSourceFiles.WRITTEN_FILE_NUMBER),
              source ->
                  writeRows(new DocumentRowsWriter(metadata, linkedFiles, documents, source)));
          CheckedLongs.Writer longs = new CheckedLongs.Writer(documents);
          writeHashesAndIdTable(longs);
          selection.visitTombstones(
              (content, document) -> longs.add(content.getDeletedAtMillis(document)));
        });
  }

  private void writeRows(DocumentRowsWriter rowsWriter) throws IOException {
    selection.visitAll(
        (content, document) -> {
          cancellationCheck.run();
          rowsWriter.addDocument(content, document);
        });
  }

  private void writeHashesAndIdTable(CheckedLongs.Writer longs) throws IOException {
    IdSlots layout = IdSlots.forCapacity(selection.getDocumentCount());
    int[] slots = new int[layout.slotCount()];
    for (int document = 0; document < selection.getDocumentCount(); document++) {
      long hash = selection.getContent(document).getIdHash(selection.getOldDocument(document));
      longs.add(hash);
      int slot = layout.getFirstSlot(hash);
      while (slots[slot] != IdSlots.EMPTY) {
        slot = layout.getNextSlot(slot);
      }
      slots[slot] = layout.createEntry(hash, document);
    }
    for (int slot = 0; slot < slots.length; slot += 2) {
      longs.add((long) slots[slot + 1] << Integer.SIZE | Integer.toUnsignedLong(slots[slot]));
    }
  }

  private static void writePostings(
      DocumentSelection selection, List<SegmentWriter> writers, Runnable cancellationCheck)
      throws IOException {
    try (Closer closer = Closer.create()) {
      List<PostingsWriter> outputs = new ArrayList<>();
      for (SegmentWriter writer : writers) {
        outputs.add(
            closer.register(
                PostingsWriter.create(
                    writer.directory, writer.baseName, writer.selection.getDocumentCount())));
      }
      PostingsMerger merger =
          new PostingsMerger(selection.getPermutation(), outputs, cancellationCheck);
      for (Map.Entry<Integer, List<FieldInput>> field : groupFields(selection).entrySet()) {
        merger.mergeField(field.getKey(), field.getValue());
      }
      for (PostingsWriter output : outputs) {
        output.finish();
      }
    }
  }

  /** Returns the inverted fields of the inputs by ordinal. */
  private static Map<Integer, List<FieldInput>> groupFields(DocumentSelection selection) {
    Map<Integer, List<FieldInput>> inputsByOrdinal = new TreeMap<>();
    for (int index = 0; index < selection.getInputs().size(); index++) {
      Input input = selection.getInputs().get(index);
      for (int ordinal : input.content().getInvertedFields()) {
        FieldTerms terms = input.content().getTerms(ordinal, input.documentCount());
        FieldLengths lengths = input.content().getFieldLengths(ordinal);
        inputsByOrdinal
            .computeIfAbsent(ordinal, _ -> new ArrayList<>())
            .add(new FieldInput(index, requireNonNull(terms), requireNonNull(lengths)));
      }
    }
    return inputsByOrdinal;
  }
}
