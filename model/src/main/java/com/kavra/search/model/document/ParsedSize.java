package com.kavra.search.model.document;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;

/**
 * Estimates the heap of a {@link ParsedDocument} before parsing.
 *
 * @param maxValuesPerScalar the most values that sub-fields and {@code copy_to} make of one scalar
 */
public record ParsedSize(long maxValuesPerScalar) {
  private static final int BYTES_PER_VALUE = 48;
  private static final int BYTES_PER_SCALAR = 48;

  private static final LoadingCache<Mapping, ParsedSize> INSTANCES =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ParsedSize::measureMapping));

  public static ParsedSize forMapping(Mapping mapping) {
    return INSTANCES.getUnchecked(mapping);
  }

  /** Returns an upper bound for any document of {@code jsonBytes}. */
  public long estimateMaxBytes(long jsonBytes) {
    return estimateScalarBytes(jsonBytes / 2);
  }

  /** Returns an upper bound for {@code json}, without the text of long strings. */
  public long estimateBytes(byte[] json) {
    int commaCount = 0;
    for (byte character : json) {
      commaCount += character == ',' ? 1 : 0;
    }
    return estimateScalarBytes(commaCount + 1L);
  }

  private long estimateScalarBytes(long scalarCount) {
    return BYTES_PER_SCALAR
            * Math.min(scalarCount, Json.REQUEST_FACTORY.streamReadConstraints().getMaxTokenCount())
        + BYTES_PER_VALUE
            * Math.min(scalarCount * maxValuesPerScalar, ValueCollector.MAX_VALUE_COUNT);
  }

  private static ParsedSize measureMapping(Mapping mapping) {
    long maxValueCount = 1;
    for (FieldMapping field : mapping.getFields()) {
      long valueCount = mapping.findFieldsAt(field.getSourcePath()).size();
      for (String target : field.options().getCopyTargets()) {
        valueCount += mapping.findFieldsAt(target).size();
      }
      maxValueCount = Math.max(maxValueCount, valueCount);
    }
    return new ParsedSize(maxValueCount);
  }
}
