package com.kavra.search.engine.segment;

import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceBudget;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceFormat;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceWriter;
import com.kavra.search.engine.postings.cooccurrence.SegmentCooccurrences;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.store.TrackingDirectoryWrapper;
import org.jspecify.annotations.Nullable;

/** Creates a segment that differs from another only in its co-occurrence files. */
public final class SegmentLinker {
  private SegmentLinker() {}

  /**
   * Opens a segment of hard links to the required files of {@code source}, or leaves no file
   * behind. Blocks.
   *
   * @param retainedBytes the limit of the co-occurrence files that are linked too. With a {@code
   *     budget}, it retains all of them or none.
   * @param budget the limit of the new co-occurrence files, or null to write none
   */
  public static Segment linkSegment(
      WorkingDirectory workingDirectory,
      Segment source,
      long retainedBytes,
      @Nullable CooccurrenceBudget budget,
      StepRunner runner)
      throws IOException {
    List<String> retained = source.getCooccurrences().listRetainedExtensions(retainedBytes);
    List<String> linked =
        source.getFiles().extensions().stream()
            .filter(name -> !CooccurrenceFormat.isIndexExtension(name) || retained.contains(name))
            .toList();
    String baseName = workingDirectory.createBaseName();
    List<String> linkNames = new LeafFiles(baseName, linked).getFileNames();
    TrackingDirectoryWrapper directory =
        new TrackingDirectoryWrapper(workingDirectory.getDirectory());
    try {
      for (int i = 0; i < linked.size(); i++) {
        workingDirectory.linkFile(source.getFiles().getFileName(linked.get(i)), linkNames.get(i));
      }
      if (budget != null) {
        CooccurrenceWriter.writeFiles(
            directory,
            baseName,
            source.getPostings(),
            retained.isEmpty() ? SegmentCooccurrences.createEmpty() : source.getCooccurrences(),
            budget,
            runner);
      }
      return Segment.open(
          workingDirectory, SegmentWriter.listFiles(baseName, directory, linkNames));
    } catch (IOException | RuntimeException e) {
      workingDirectory.delete(SegmentWriter.listFiles(baseName, directory, linkNames));
      throw e;
    }
  }
}
