package com.kavra.search.model.document;

import com.google.common.base.Strings;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.kavra.search.model.mapping.Mapping;

/**
 * Estimates how much a mapping multiplies the time to parse values: by its sub-fields and {@code
 * copy_to} targets, the alternatives of its date formats, and its dynamic templates.
 */
public final class ParsingCost {
  /** Parsing this many bytes with a factor of 1 takes a few milliseconds. */
  private static final long MAX_FAST_BYTES = 256 << 10;

  /** Computing the factor of a larger mapping is itself slow. */
  private static final int MAX_FAST_FIELD_COUNT = 2000;

  private static final int CHARS_PER_DATE_ALTERNATIVE = 24;

  private static final LoadingCache<Mapping, Long> FACTORS =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ParsingCost::computeFactor));

  private ParsingCost() {}

  /** Returns whether {@code byteCount} bytes of JSON can take too long for an I/O thread. */
  public static boolean isSlow(Mapping mapping, long byteCount) {
    return mapping.getFields().size() > MAX_FAST_FIELD_COUNT
        || byteCount * FACTORS.getUnchecked(mapping) > MAX_FAST_BYTES;
  }

  private static long computeFactor(Mapping mapping) {
    int maxFormatLength =
        mapping.getFields().stream()
            .mapToInt(field -> Strings.nullToEmpty(field.options().getFormat()).length())
            .max()
            .orElse(0);
    return ParsedSize.forMapping(mapping).maxValuesPerScalar()
            * (1 + maxFormatLength / CHARS_PER_DATE_ALTERNATIVE)
        + mapping.getOptions().estimateTemplateCost();
  }
}
