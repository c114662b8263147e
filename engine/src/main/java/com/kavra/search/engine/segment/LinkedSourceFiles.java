package com.kavra.search.engine.segment;

import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.segment.DocumentSelection.Input;
import com.kavra.search.engine.source.SourceDictionary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
  private final Map<LeafContent, int[]> newFileNumbersByInput = new HashMap<>();
  private long unreferencedBytes;

  /**
   * Chooses the files.
   *
   * @param dictionary the new segment's, which a linked file must have been written with
   * @param minRecordCount the selected records that make a file worth a mapping of its own
   */
  LinkedSourceFiles(DocumentSelection selection, SourceDictionary dictionary, int minRecordCount) {
    for (Input input : selection.getInputs()) {
      if (input.content() instanceof Segment segment && segment.getDictionary() == dictionary) {
        addFiles(segment, input.documentMap(), minRecordCount);
      }
    }
  }

  /** Returns the names in the working directory, in the order of their new numbers. */
  List<String> getFileNames() {
    return fileNames;
  }

  /** Returns the size of the records in the linked files that are not selected. */
  long getUnreferencedBytes() {
    return unreferencedBytes;
  }

  /** Returns the new number of the file that holds the record of a selected document. */
  int getNewFileNumber(Segment segment, int document) {
    int[] newFileNumbers = newFileNumbersByInput.get(segment);
    return newFileNumbers == null
        ? WRITTEN_FILE_NUMBER
        : newFileNumbers[segment.getRows().getSourceFileNumber(document)];
  }

  private void addFiles(Segment segment, int[] documentMap, int minRecordCount) {
    DocumentRows rows = segment.getRows();
    int[] selectedCounts = new int[rows.getSourceFileCount()];
    long[] selectedBytes = new long[selectedCounts.length];
    for (int document = 0; document < documentMap.length; document++) {
      if (documentMap[document] != DocumentSelection.SKIPPED) {
        int fileNumber = rows.getSourceFileNumber(document);
        selectedCounts[fileNumber]++;
        selectedBytes[fileNumber] += rows.getStoredLength(document);
      }
    }
    int[] newFileNumbers = new int[selectedCounts.length];
    for (int fileNumber = 0; fileNumber < newFileNumbers.length; fileNumber++) {
      long fileBytes = rows.getSourceFileBytes(fileNumber);
      long unselectedBytes = fileBytes - selectedBytes[fileNumber];
      if (selectedCounts[fileNumber] >= minRecordCount
          && unselectedBytes <= fileBytes * MAX_UNREFERENCED_SHARE
          && fileNames.size() < MAX_FILE_COUNT) {
        fileNames.add(segment.getSourceFileName(fileNumber));
        newFileNumbers[fileNumber] = fileNames.size();
        unreferencedBytes += unselectedBytes;
      }
    }
    newFileNumbersByInput.put(segment, newFileNumbers);
  }
}
