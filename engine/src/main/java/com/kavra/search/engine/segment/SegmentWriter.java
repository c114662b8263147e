package com.kavra.search.engine.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.kavra.search.engine.column.StoredColumnsFile;
import com.kavra.search.engine.element.ElementTermsWriter;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.ordinals.OrdinalsFile;
import com.kavra.search.engine.ordinals.OrdinalsWriter;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.PostingsMerger;
import com.kavra.search.engine.postings.PostingsMerger.FieldInput;
import com.kavra.search.engine.postings.PostingsWriter;
import com.kavra.search.engine.postings.SegmentPostings;
import com.kavra.search.engine.postings.cooccurrence.SegmentCooccurrences;
import com.kavra.search.engine.segment.DocumentSelection.Input;
import com.kavra.search.engine.source.SourceDictionary;
import com.kavra.search.engine.vector.file.SegmentVectors;
import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.TrackingDirectoryWrapper;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link DocumentSelection} as segments. Flushes, merges and exports differ only in their
 * selection. Runs on a background thread.
 */
public final class SegmentWriter {

  private final WorkingDirectory workingDirectory;
  private final SegmentPlan plan;
  private final TrackingDirectoryWrapper directory;
  private final String baseName;
  private final IdFilter idFilter;
  private final List<String> linkNames = new ArrayList<>();

  private SegmentWriter(WorkingDirectory workingDirectory, Directory output, SegmentPlan plan) {
    this.workingDirectory = workingDirectory;
    this.plan = plan;
    this.idFilter = new IdFilter(plan.metadata().documentCount());
    this.directory = new TrackingDirectoryWrapper(output);
    this.baseName = workingDirectory.createBaseName();
  }

  /**
   * Writes and opens a segment for each output of {@code selection}, or leaves no file behind.
   *
   * @param output the view of the working directory through which files are written
   * @param sharedDictionary the dictionary to use, unless the selection can train a better one
   * @param indexes what each segment gets
   */
  public static List<Segment> write(
      WorkingDirectory workingDirectory,
      Directory output,
      DocumentSelection selection,
      FeatureVersion version,
      @Nullable SourceDictionary sharedDictionary,
      SourceFileLimits sourceLimits,
      OptionalIndexes indexes,
      StepRunner runner)
      throws IOException {
    List<SegmentWriter> writers = new ArrayList<>();
    for (SelectedSegment selected : selection.getSegments()) {
      writers.add(
          new SegmentWriter(
              workingDirectory,
              output,
              SegmentPlan.create(selected, version, sharedDictionary, sourceLimits, runner)));
    }
    List<Segment> segments = new ArrayList<>();
    try {
      for (SegmentWriter writer : writers) {
        writer.linkSourceFiles();
        SelectedSegment selected = writer.plan.selected();
        if (selected.findColumnsFile() != null) {
          writer.linkFile(selected.getColumnsFileName(), StoredColumnsFile.EXTENSION);
        }
      }
      runner.runConcurrently(
          () -> {
            writePostings(selection, writers, runner);
            for (SegmentWriter writer : writers) {
              writer.writeDerivedFiles(version, indexes, runner);
            }
          },
          () -> writeDocuments(selection, writers, runner));
      for (int index = 0; index < writers.size(); index++) {
        writers.get(index).writeVectors(selection, index, runner);
      }
      for (SegmentWriter writer : writers) {
        segments.add(
            Segment.open(
                workingDirectory,
                writer.listCreatedFiles(),
                writer.idFilter,
                writer.plan.selected().findColumnsFile()));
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

  /**
   * Opens a segment with the documents of a {@link DocumentSelection#selectAll}, or leaves no file
   * behind. It copies the source files that {@code sourceLimits} choose, and links every index.
   */
  public static Segment compactSources(
      WorkingDirectory workingDirectory,
      DocumentSelection selection,
      FeatureVersion version,
      SourceFileLimits sourceLimits,
      StepRunner runner)
      throws IOException {
    Segment source = (Segment) selection.getInputs().getFirst().content();
    SegmentWriter writer =
        new SegmentWriter(
            workingDirectory,
            workingDirectory.getDirectory(),
            SegmentPlan.create(
                selection.getSegments().getFirst(),
                version,
                source.getDictionary(),
                sourceLimits.withKeptDictionary(),
                runner));
    try {
      writer.linkSourceFiles();
      writeDocuments(selection, List.of(writer), runner);
      for (String extension : source.getFiles().extensions()) {
        if (!SegmentMetadata.isDocumentsExtension(extension)) {
          writer.linkFile(source.getFiles().getFileName(extension), extension);
        }
      }
      return Segment.open(
          workingDirectory,
          writer.listCreatedFiles(),
          writer.idFilter,
          source.findSharedColumnsFile());
    } catch (IOException | RuntimeException e) {
      workingDirectory.delete(writer.listCreatedFiles());
      throw e;
    }
  }

  private static void writeDocuments(
      DocumentSelection selection, List<SegmentWriter> writers, StepRunner runner)
      throws IOException {
    try (Closer closer = Closer.create()) {
      List<DocumentsWriter> outputs = new ArrayList<>();
      for (SegmentWriter writer : writers) {
        outputs.add(
            closer.register(
                new DocumentsWriter(
                    writer.directory, writer.baseName, writer.plan, writer.idFilter)));
      }
      RecordCopier copier = new RecordCopier(selection.getPermutation(), outputs, runner);
      for (int index = 0; index < selection.getInputs().size(); index++) {
        if (selection.getInputs().get(index).content() instanceof Segment input) {
          copier.copyRecords(input, index);
        }
      }
      for (DocumentsWriter output : outputs) {
        output.finish(runner);
      }
    }
  }

  /** Writes the files that are inverted from the finished postings. */
  private void writeDerivedFiles(FeatureVersion version, OptionalIndexes indexes, StepRunner runner)
      throws IOException {
    boolean hasOrdinals = OrdinalsFile.shouldWrite(version, plan.metadata().documentCount());
    SharedColumnsFile columns = plan.selected().findColumnsFile();
    boolean hasElements = columns != null && columns.file().hasLevels();
    if (!hasOrdinals && !hasElements && indexes.equals(OptionalIndexes.NONE)) {
      return;
    }
    try (SegmentPostings postings =
        SegmentPostings.open(
            workingDirectory.getDirectory(), baseName, workingDirectory.getDamageRecorder())) {
      if (hasOrdinals) {
        OrdinalsWriter.writeFile(
            directory,
            baseName,
            postings,
            plan.selected().listNestedKeywords(),
            runner.getCancellationCheck());
      }
      if (columns != null && hasElements) {
        ElementTermsWriter.writeFile(
            directory,
            baseName,
            postings,
            columns.file(),
            plan.selected().getColumnsMapping(),
            runner.getCancellationCheck());
      }
      indexes.writeFiles(directory, baseName, postings, SegmentCooccurrences.createEmpty(), runner);
    }
  }

  private void writeVectors(DocumentSelection selection, int outputIndex, StepRunner runner)
      throws IOException {
    SegmentVectors.writeFiles(
        directory,
        baseName,
        selection.getInputs().stream().map(Input::content).toList(),
        selection.getPermutation(),
        selection.getPermutation().getOutputs().get(outputIndex),
        workingDirectory.getCodebooks(),
        runner);
  }

  private LeafFiles listCreatedFiles() {
    return listFiles(baseName, directory, linkNames);
  }

  /** Returns the files that {@code directory} has created, and those of {@code linkNames}. */
  static LeafFiles listFiles(
      String baseName, TrackingDirectoryWrapper directory, List<String> linkNames) {
    return new LeafFiles(
        baseName,
        Stream.concat(directory.getCreatedFiles().stream(), linkNames.stream())
            .map(fileName -> fileName.substring(baseName.length() + 1))
            .sorted()
            .toList());
  }

  private void linkSourceFiles() throws IOException {
    for (String fileName : plan.linkedFiles().getFileNames()) {
      linkFile(fileName, SegmentMetadata.getSourceExtension(linkNames.size() + 1));
    }
  }

  private void linkFile(String fileName, String extension) throws IOException {
    String linkName = baseName + "." + extension;
    workingDirectory.linkFile(fileName, linkName);
    linkNames.add(linkName);
  }

  private static void writePostings(
      DocumentSelection selection, List<SegmentWriter> writers, StepRunner runner)
      throws IOException {
    try (Closer closer = Closer.create()) {
      List<PostingsWriter> outputs = new ArrayList<>();
      for (SegmentWriter writer : writers) {
        outputs.add(
            closer.register(
                PostingsWriter.create(
                    writer.directory, writer.baseName, writer.plan.metadata().documentCount())));
      }
      PostingsMerger merger = new PostingsMerger(selection.getPermutation(), outputs, runner);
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
