package com.kavra.search.model.mapping;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Changes an inferred {@code long} field to {@code double} for a fraction, unless that would round
 * an integer. A <em>safe</em> integer is one of magnitude at most {@link #MAX_SAFE_INTEGER}. Each
 * transition is a schema change:
 *
 * <pre>
 * long       -> restricted   a write has a fraction, and a search finds only safe integers
 * restricted -> long         a write has an unsafe integer
 * restricted -> widened      a write has a fraction, and a search finds only safe integers
 * long, restricted -> fixed  with ignore_malformed, such a search finds an unsafe integer
 * </pre>
 *
 * A restricted field is a {@code long} to which no shard accepts an unsafe integer, so the result
 * of the second search still holds when the shards re-encode their columns. See
 * journal/bug-inferred-long-refuses-fraction.md.
 */
public final class LongWidening {
  /** A double holds every integer up to this magnitude. */
  public static final long MAX_SAFE_INTEGER = 1L << 53;

  /** {@link #MAX_SAFE_INTEGER} has this many digits. */
  private static final int MIN_UNSAFE_DIGIT_COUNT = 16;

  private static final Pattern INTEGER = Pattern.compile("[-+]?\\d+");

  private LongWidening() {}

  /** Returns whether {@code text} is an unsafe integer, written without a point or an exponent. */
  public static boolean isUnsafeInteger(String text) {
    String number = text.trim();
    if (number.length() < MIN_UNSAFE_DIGIT_COUNT || !INTEGER.matcher(number).matches()) {
      return false;
    }
    Long integer = Longs.tryParse(number.replace("+", ""));
    return integer == null || !isSafe(integer);
  }

  public static FieldMapping widenField(FieldMapping field) {
    return changeDefinition(field, FieldType.DOUBLE, /* requiresSafeIntegers= */ true);
  }

  /** Returns {@code field} as a long that is never widened, so that a fraction is malformed. */
  public static FieldMapping fixType(FieldMapping field) {
    return new FieldMapping(
        field.ordinal(),
        field.name(),
        FieldType.LONG,
        field.options().withFixedType(),
        field.parentName());
  }

  public static boolean isWidened(FieldMapping field) {
    return field.type() == FieldType.DOUBLE && field.options().requiresSafeIntegers();
  }

  public static List<Integer> listWidenedOrdinals(Mapping mapping) {
    return mapping.getFields().stream()
        .filter(LongWidening::isWidened)
        .map(FieldMapping::ordinal)
        .toList();
  }

  /**
   * Returns the definition that {@code field} needs for the document value {@code text}, or null if
   * it has that.
   *
   * @throws IllegalArgumentException if no transition makes {@code text} a value of the field
   */
  public static @Nullable FieldMapping findRequiredDefinition(FieldMapping field, String text) {
    if (isWidened(field)) {
      checkArgument(
          !isUnsafeInteger(text),
          "a fraction made the inferred type [double], which would round an integer beyond 2^53");
      return null;
    }
    if (field.type() != FieldType.LONG
        || !field.options().isInferred()
        || field.options().hasFixedType()) {
      return null;
    }
    if (field.options().coerces() && FieldType.LONG.dropsFraction(text)) {
      return widenField(field);
    }
    return field.options().requiresSafeIntegers()
            && !isSafe(field.encodeValue(text, /* coerces= */ true))
        ? changeDefinition(field, FieldType.LONG, /* requiresSafeIntegers= */ false)
        : null;
  }

  /** Returns the fields of {@code extended} that {@code base} has in another state. */
  public static List<FieldMapping> listChangedFields(Mapping base, Mapping extended) {
    return extended.getVisibleFields().stream()
        .limit(base.getVisibleFields().size())
        .filter(field -> isStateChange(base.getFields().get(field.ordinal()), field))
        .toList();
  }

  /**
   * Returns {@code requested}, with each field at most one transition from its state in {@code
   * current}.
   */
  public static Mapping limitToOneTransition(Mapping current, Mapping requested) {
    MappingBuilder builder = new MappingBuilder(requested);
    for (FieldMapping field : listChangedFields(current, requested)) {
      if (!field.options().hasFixedType()
          && !current.getFields().get(field.ordinal()).options().requiresSafeIntegers()) {
        builder.replaceField(
            changeDefinition(field, FieldType.LONG, /* requiresSafeIntegers= */ true));
      }
    }
    return builder.build();
  }

  /**
   * Inverts the widening of a column value. A fraction is truncated, and the order of values is
   * kept.
   */
  public static long narrowValue(long encodedDouble) {
    return Math.clamp(
        (long) FieldMapping.decodeDouble(encodedDouble), -MAX_SAFE_INTEGER, MAX_SAFE_INTEGER);
  }

  static boolean isStateChange(FieldMapping current, FieldMapping requested) {
    return current.type() == FieldType.LONG
        && current.options().isInferred()
        && !current.options().hasFixedType()
        && (isWidened(requested)
            || requested.options().hasFixedType()
            || (requested.type() == FieldType.LONG
                && requested.options().requiresSafeIntegers()
                    != current.options().requiresSafeIntegers()));
  }

  public static boolean isSafe(long integer) {
    return integer >= -MAX_SAFE_INTEGER && integer <= MAX_SAFE_INTEGER;
  }

  private static FieldMapping changeDefinition(
      FieldMapping field, FieldType type, boolean requiresSafeIntegers) {
    return new FieldMapping(
        field.ordinal(),
        field.name(),
        type,
        field.options().withSafeIntegers(requiresSafeIntegers),
        field.parentName());
  }
}
