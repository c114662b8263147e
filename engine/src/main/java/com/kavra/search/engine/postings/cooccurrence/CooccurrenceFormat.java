package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.model.FeatureVersion;
import org.jspecify.annotations.Nullable;

/** The stored formats of the co-occurrence indexes of a segment. */
public enum CooccurrenceFormat {
  /** One file for all fields, with only the sets of terms. Feature versions 4 and 5 write it. */
  SINGLE_FILE(1),

  /**
   * Several files for each field, each with the indexes of the next rarer terms. A segment gains
   * and loses them one at a time.
   */
  PARTS(2);

  /** The extension of the single file. That of a part has a number appended. */
  static final String EXTENSION = "cooccurrences";

  /** In the single file, a term that more than one document in this many has gets no index. */
  private static final int MIN_INVERSE_LEAD_DENSITY = 8;

  private final int version;

  CooccurrenceFormat(int version) {
    this.version = version;
  }

  /** Returns the format that {@code featureVersion} writes, or null if it has none. */
  public static @Nullable CooccurrenceFormat findFormat(FeatureVersion featureVersion) {
    if (featureVersion.isAtLeast(FeatureVersion.V6)) {
      return PARTS;
    }
    return featureVersion.isAtLeast(FeatureVersion.V4) ? SINGLE_FILE : null;
  }

  /** Returns whether {@code extension} is that of a file of either format. */
  public static boolean isIndexExtension(String extension) {
    return extension.startsWith(EXTENSION);
  }

  /** Returns whether a numbered term with {@code size} of {@code maxDocument} gets an index. */
  boolean isLead(int size, int maxDocument) {
    return this == PARTS || size <= maxDocument / MIN_INVERSE_LEAD_DENSITY;
  }

  /** Returns whether an index of {@code size} documents has keyword values and subsets. */
  boolean isExtended(int size) {
    return this == PARTS && size >= CooccurrenceIndex.MIN_EXTENDED_SIZE;
  }

  FileFormat getFileFormat() {
    return new FileFormat("KavraCooccurrences", version);
  }
}
