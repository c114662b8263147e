package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.postings.file.CheckedFile;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The co-occurrence indexes of one field of a segment, whose terms are numbered from the most
 * frequent. Immutable.
 */
public final class FieldCooccurrences {
  /** The number of every term that is too rare to have an index, or to be listed in one. */
  public static final int RARE_TERM = Integer.MAX_VALUE;

  private static final int TERM_BYTES = 112;

  private final CheckedFile file;
  private final int maxDocument;
  private final Object2IntOpenHashMap<String> termNumbers = new Object2IntOpenHashMap<>();

  /**
   * By term number. A size of 0 means that the term has too many documents or pairs for an index of
   * its own.
   */
  private final List<CooccurrenceIndex.Location> locations = new ArrayList<>();

  FieldCooccurrences(CheckedFile file, int maxDocument) {
    this.file = file;
    this.maxDocument = maxDocument;
  }

  /** Adds the term with the next number, while the segment opens. */
  void addTerm(String term, CooccurrenceIndex.Location location) {
    termNumbers.put(term, locations.size());
    locations.add(location);
  }

  /** Returns the number of {@code term}, or {@link #RARE_TERM}. */
  public int findTermNumber(String term) {
    return termNumbers.getOrDefault(term, RARE_TERM);
  }

  /** Returns the index of the term with {@code termNumber}, if it has one. */
  public @Nullable CooccurrenceIndex findIndex(int termNumber) {
    return termNumber == RARE_TERM || locations.get(termNumber).size() == 0
        ? null
        : new CooccurrenceIndex(file, locations.get(termNumber), maxDocument);
  }

  long getMemoryBytes() {
    return (long) locations.size() * TERM_BYTES;
  }
}
