package com.kavra.search.engine.segment;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IndexOutput;

/**
 * Writes the source files that a segment does not link. The first has number 0, and the others
 * follow the linked ones. Confined to one background thread.
 */
final class SourceFilesWriter implements Closeable {
  private final Directory directory;
  private final String baseName;
  private final long fileBytes;
  private final List<UUID> writerIds;
  private int fileNumber = LinkedSourceFiles.WRITTEN_FILE_NUMBER;
  private IndexOutput output;
  private final long headerBytes;

  SourceFilesWriter(Directory directory, String baseName, SegmentPlan plan) throws IOException {
    this.directory = directory;
    this.baseName = baseName;
    fileBytes = plan.writtenFileBytes();
    writerIds = new ArrayList<>(plan.metadata().sourceWriterIds());
    output = createOutput();
    headerBytes = output.getFilePointer();
  }

  /** Returns the output for the next record, in a new file if the current one is full. */
  RecordOutput startRecord() throws IOException {
    if (output.getFilePointer() - headerBytes >= fileBytes) {
      CodecUtil.writeFooter(output);
      IndexOutput fullOutput = output;
      fileNumber = writerIds.size();
      writerIds.add(UUID.randomUUID());
      output = createOutput();
      fullOutput.close();
    }
    return new RecordOutput(output, fileNumber, output.getFilePointer() - headerBytes);
  }

  /** Ends the last file, and returns the id of each source file of the segment. */
  List<UUID> finishFiles() throws IOException {
    CodecUtil.writeFooter(output);
    return writerIds;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private IndexOutput createOutput() throws IOException {
    return SegmentMetadata.SOURCE_FORMAT.createOutput(
        directory, baseName + "." + SegmentMetadata.getSourceExtension(fileNumber));
  }
}
