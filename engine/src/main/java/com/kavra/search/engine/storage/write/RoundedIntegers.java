package com.kavra.search.engine.storage.write;

import static java.util.stream.Collectors.toSet;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Integers that an inferred {@code float} rounds. From feature version 5 on, a write cannot add
 * one, but an update may keep those that its document already has.
 */
final class RoundedIntegers {
  private record Key(int fieldOrdinal, String text) {
    Key(FieldValue value) {
      this(value.field().ordinal(), value.text());
    }
  }

  private RoundedIntegers() {}

  /**
   * Returns whether an entry of {@code version} can refuse such an integer under {@code mapping}.
   */
  static boolean canBeRefused(Mapping mapping, FeatureVersion version) {
    return version.isAtLeast(FeatureVersion.V5)
        && mapping.getFields().stream().anyMatch(RoundedIntegers::isInferredFloat);
  }

  /** Returns those in {@code json}, which need not be valid under {@code mapping}. */
  static List<FieldValue> listValues(Mapping mapping, byte[] json, FeatureVersion version) {
    return DocumentParser.parseAccepted(mapping, json, version).values().stream()
        .filter(value -> isInferredFloat(value.field()) && value.isTruncated())
        .toList();
  }

  /**
   * Returns a copy of a script's {@code result} for validation, with 0 in place of each such
   * integer that {@code storedSource} has in the same field. Returns null if there is none.
   */
  static byte @Nullable [] maskStoredValues(
      Mapping mapping, byte[] result, byte[] storedSource, FeatureVersion version) {
    Set<Key> storedKeys =
        listValues(mapping, storedSource, version).stream().map(Key::new).collect(toSet());
    List<FieldValue> keptValues =
        listValues(mapping, result, version).stream()
            .filter(value -> value.length() > 0 && storedKeys.contains(new Key(value)))
            .toList();
    if (keptValues.isEmpty()) {
      return null;
    }
    byte[] masked = result.clone();
    for (FieldValue value : keptValues) {
      Arrays.fill(masked, value.offset(), value.offset() + value.length(), (byte) ' ');
      masked[value.offset()] = '0';
    }
    return masked;
  }

  private static boolean isInferredFloat(FieldMapping field) {
    return field.type() == FieldType.FLOAT && field.options().isInferred();
  }
}
