package com.kavra.search.engine.segment;

import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceFile;
import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Creates a segment that differs from another only in its co-occurrence file. */
public final class SegmentLinker {
  private SegmentLinker() {}

  /**
   * Opens a segment of hard links to the required files of {@code source}, or leaves no file
   * behind. Blocks.
   */
  public static Segment linkSegment(
      WorkingDirectory workingDirectory,
      Segment source,
      boolean writesCooccurrences,
      StepRunner runner)
      throws IOException {
    SortedSet<String> extensions = new TreeSet<>(source.getFiles().extensions());
    extensions.remove(CooccurrenceFile.EXTENSION);
    List<String> linkedExtensions = List.copyOf(extensions);
    if (writesCooccurrences) {
      extensions.add(CooccurrenceFile.EXTENSION);
    }
    LeafFiles files = new LeafFiles(workingDirectory.createBaseName(), List.copyOf(extensions));
    try {
      for (String extension : linkedExtensions) {
        workingDirectory.linkFile(
            source.getFiles().getFileName(extension), files.getFileName(extension));
      }
      if (writesCooccurrences) {
        SegmentWriter.writeCooccurrences(
            workingDirectory, workingDirectory.getDirectory(), files.baseName(), runner);
      }
      return Segment.open(workingDirectory, files);
    } catch (IOException | RuntimeException e) {
      workingDirectory.delete(files);
      throw e;
    }
  }
}
