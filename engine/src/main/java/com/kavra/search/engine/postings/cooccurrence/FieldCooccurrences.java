package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex.Location;
import com.kavra.search.engine.postings.file.CheckedFile;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The co-occurrence indexes of one field of a segment, whose terms are numbered from the most
 * frequent. Immutable.
 */
public final class FieldCooccurrences {
  /** The number of every term that is too rare to have an index, or to be listed in one. */
  public static final int RARE_TERM = Integer.MAX_VALUE;

  private static final int TERM_BYTES = 120;

  private record Keyword(int fieldOrdinal, BytesRef value) {}

  private final int maxDocument;
  private final Object2IntOpenHashMap<String> termNumbers = new Object2IntOpenHashMap<>();
  private final Object2IntOpenHashMap<Keyword> keywordNumbers = new Object2IntOpenHashMap<>();

  // By term number.
  private final List<CheckedFile> files = new ArrayList<>();
  private final List<Location> locations = new ArrayList<>();

  FieldCooccurrences(int maxDocument) {
    this.maxDocument = maxDocument;
  }

  /** Adds the term with the next number, while the segment opens. */
  void addTerm(String term, CheckedFile file, Location location) {
    termNumbers.put(term, locations.size());
    files.add(file);
    locations.add(location);
  }

  /** Adds the keyword value with the next number, while the segment opens. */
  void addKeyword(int fieldOrdinal, BytesRef value) {
    keywordNumbers.put(new Keyword(fieldOrdinal, value), keywordNumbers.size());
  }

  /** Returns the number of {@code term}, or {@link #RARE_TERM}. */
  public int findTermNumber(String term) {
    return termNumbers.getOrDefault(term, RARE_TERM);
  }

  /** Returns the index of the term with {@code termNumber}, if it has one. */
  public @Nullable CooccurrenceIndex findIndex(int termNumber) {
    return termNumber == RARE_TERM || locations.get(termNumber).size() == 0
        ? null
        : new CooccurrenceIndex(this, termNumber, files.get(termNumber), locations.get(termNumber));
  }

  /** Returns the number of terms that have a number. */
  public int getTermCount() {
    return locations.size();
  }

  /** Returns the number of a keyword value, or -1. */
  int findKeywordNumber(int fieldOrdinal, BytesRef value) {
    return keywordNumbers.getOrDefault(new Keyword(fieldOrdinal, value), -1);
  }

  int getKeywordCount() {
    return keywordNumbers.size();
  }

  int getMaxDocument() {
    return maxDocument;
  }

  long getMemoryBytes() {
    return (long) (locations.size() + keywordNumbers.size()) * TERM_BYTES;
  }
}
