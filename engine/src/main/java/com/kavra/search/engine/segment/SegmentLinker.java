package com.kavra.search.engine.segment;

import com.kavra.search.engine.forward.ForwardFile;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.postings.cooccurrence.SegmentCooccurrences;
import com.kavra.search.engine.vector.ShardCodebooks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.TrackingDirectoryWrapper;

/**
 * Creates a segment that differs from another only in its {@link OptionalIndexes} or its cell
 * files.
 */
public final class SegmentLinker {
  private SegmentLinker() {}

  /**
   * Opens a segment of hard links to the required files of {@code source}, or leaves no file
   * behind. Blocks.
   *
   * @param retainedBytes the limit of the co-occurrence files that are linked too. If new ones are
   *     written, it retains all of them or none.
   * @param indexes the new co-occurrence files, and whether the result has a forward index, which
   *     is linked if it exists
   */
  public static Segment linkSegment(
      WorkingDirectory workingDirectory,
      Segment source,
      long retainedBytes,
      OptionalIndexes indexes,
      StepRunner runner)
      throws IOException {
    List<String> retained = source.getCooccurrences().listRetainedExtensions(retainedBytes);
    List<String> linked =
        source.getFiles().extensions().stream()
            .filter(
                name ->
                    !OptionalIndexes.isIndexExtension(name)
                        || retained.contains(name)
                        || (indexes.hasForwardIndex() && name.equals(ForwardFile.EXTENSION)))
            .toList();
    return linkFiles(
        workingDirectory,
        source,
        linked,
        (directory, baseName) ->
            new OptionalIndexes(
                    indexes.hasForwardIndex() && !linked.contains(ForwardFile.EXTENSION),
                    indexes.cooccurrenceBudget())
                .writeFiles(
                    directory,
                    baseName,
                    source.getPostings(),
                    retained.isEmpty()
                        ? SegmentCooccurrences.createEmpty()
                        : source.getCooccurrences(),
                    runner));
  }

  /**
   * Like {@link #linkSegment}, for a segment with the cell files of the current codebooks and no
   * others.
   */
  public static Segment replaceCells(
      WorkingDirectory workingDirectory, Segment source, StepRunner runner) throws IOException {
    ShardCodebooks codebooks = workingDirectory.getCodebooks();
    List<String> linked = new ArrayList<>(source.getFiles().extensions());
    linked.removeAll(source.getVectorFiles().listObsoleteExtensions(codebooks));
    return linkFiles(
        workingDirectory,
        source,
        linked,
        (directory, baseName) ->
            source.getVectorFiles().writeMissingCells(directory, baseName, codebooks, runner));
  }

  private interface NewFileWriter {
    void writeFiles(Directory directory, String baseName) throws IOException;
  }

  private static Segment linkFiles(
      WorkingDirectory workingDirectory, Segment source, List<String> linked, NewFileWriter writer)
      throws IOException {
    String baseName = workingDirectory.createBaseName();
    List<String> linkNames = new LeafFiles(baseName, linked).getFileNames();
    TrackingDirectoryWrapper directory =
        new TrackingDirectoryWrapper(workingDirectory.getDirectory());
    try {
      for (int i = 0; i < linked.size(); i++) {
        workingDirectory.linkFile(source.getFiles().getFileName(linked.get(i)), linkNames.get(i));
      }
      writer.writeFiles(directory, baseName);
      return Segment.open(
          workingDirectory,
          SegmentWriter.listFiles(baseName, directory, linkNames),
          source.getIdFilter(),
          source.findSharedColumnsFile());
    } catch (IOException | RuntimeException e) {
      workingDirectory.delete(SegmentWriter.listFiles(baseName, directory, linkNames));
      throw e;
    }
  }
}
