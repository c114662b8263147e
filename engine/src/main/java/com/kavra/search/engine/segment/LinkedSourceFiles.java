package com.kavra.search.engine.segment;

import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.segment.RecordStatistics.FileUsage;
import com.kavra.search.engine.source.SourceDictionary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The source files of a merge's inputs that the new segment takes by hard link. Sources are most of
 * a segment's bytes, so a file is rewritten only if it is small or has many unselected records.
 * Immutable.
 */
final class LinkedSourceFiles {
  /** The number of the file that a segment writes itself. Linked files follow it. */
  static final int WRITTEN_FILE_NUMBER = 0;

  /** Below the share of dead documents that starts a merge, so that such a merge frees space. */
  static final double MAX_UNREFERENCED_SHARE = 0.2;

  private static final int MAX_FILE_COUNT = 4_096;

  private final List<String> fileNames = new ArrayList<>();
  private final List<UUID> writerIds = new ArrayList<>();
  private final Map<LeafContent, int[]> newFileNumbersByInput = new HashMap<>();
  private long unreferencedBytes;
  private long remainingCopyBytes;

  /**
   * Chooses the files.
   *
   * @param dictionary the new segment's, which a linked file must have been written with
   */
  LinkedSourceFiles(
      Map<Segment, FileUsage> usageByInput, SourceDictionary dictionary, SourceFileLimits limits) {
    remainingCopyBytes = limits.maxCopiedBytes();
    usageByInput.forEach(
        (segment, usage) -> {
          if (segment.getDictionary() == dictionary) {
            addFiles(segment, usage, limits);
          }
        });
  }

  /** Returns the names in the working directory, in the order of their new numbers. */
  List<String> getFileNames() {
    return fileNames;
  }

  /** Returns the id of the segment that wrote each file. */
  List<UUID> getWriterIds() {
    return writerIds;
  }

  /** Returns the size of the records in the linked files that are not selected. */
  long getUnreferencedBytes() {
    return unreferencedBytes;
  }

  /** Returns the new number of the file that gets the records of an input's source file. */
  int getNewFileNumber(Segment segment, int fileNumber) {
    int[] newFileNumbers = newFileNumbersByInput.get(segment);
    return newFileNumbers == null ? WRITTEN_FILE_NUMBER : newFileNumbers[fileNumber];
  }

  private void addFiles(Segment segment, FileUsage usage, SourceFileLimits limits) {
    DocumentRows rows = segment.getRows();
    int[] selectedCounts = usage.recordCounts();
    long[] selectedBytes = usage.storedBytes();
    int[] newFileNumbers = new int[selectedCounts.length];
    boolean isSpaceLimited = remainingCopyBytes != SourceFileLimits.UNLIMITED_BYTES;
    for (int fileNumber = 0; fileNumber < newFileNumbers.length; fileNumber++) {
      long fileBytes = rows.getSourceFileBytes(fileNumber);
      long unselectedBytes = fileBytes - selectedBytes[fileNumber];
      boolean isWasteful = unselectedBytes > fileBytes * limits.maxUnreferencedShare();
      boolean isCopied =
          isSpaceLimited
              ? selectedCounts[fileNumber] == 0
                  || (isWasteful && selectedBytes[fileNumber] <= remainingCopyBytes)
              : isWasteful || selectedCounts[fileNumber] < limits.minLinkedRecordCount();
      if (!isCopied && fileNames.size() < MAX_FILE_COUNT) {
        fileNames.add(segment.getSourceFileName(fileNumber));
        writerIds.add(segment.getMetadata().sourceWriterIds().get(fileNumber));
        newFileNumbers[fileNumber] = fileNames.size();
        unreferencedBytes += unselectedBytes;
      } else if (isSpaceLimited) {
        remainingCopyBytes -= selectedBytes[fileNumber];
      }
    }
    newFileNumbersByInput.put(segment, newFileNumbers);
  }
}
