package com.kavra.search.model.document;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.Mapping;
import java.util.HashSet;
import java.util.Set;

/**
 * What the documents that add fields in one change of a mapping share. Not thread-safe.
 *
 * <p>The first value of a new field decides its type, except that an integer gives a double field
 * if any of the documents has a fraction in that field.
 */
public final class InferenceContext {
  private final int fieldLimit;
  private final Set<String> fractionalPaths = new HashSet<>();

  /**
   * @param fieldLimit the most fields and objects of the mapping
   */
  public InferenceContext(int fieldLimit) {
    this.fieldLimit = fieldLimit;
  }

  /** Notes the unmapped fields in which {@code json} has a fraction, unless it is invalid. */
  public void scanDocument(Mapping mapping, byte[] json) {
    try {
      Set<String> paths = DocumentParser.listFractionalPaths(mapping, json, this);
      paths.stream().limit(fieldLimit - fractionalPaths.size()).forEach(fractionalPaths::add);
    } catch (KavraException _) {
      // extendMapping reports the error.
    }
  }

  /** Returns {@code mapping} with the fields that {@code json} adds, or throws a 400. */
  public Mapping extendMapping(Mapping mapping, byte[] json) {
    Mapping update = DocumentParser.parse(mapping, json, this).dynamicUpdate();
    if (update == null) {
      return mapping;
    }
    Mapping extended = mapping.mergeDynamic(update, fieldLimit);
    // A value can contradict the type that an earlier value of the same document chose.
    DocumentParser.parse(extended, json, this);
    return extended;
  }

  int getFieldLimit() {
    return fieldLimit;
  }

  boolean hasFractions(String path) {
    return fractionalPaths.contains(path);
  }
}
