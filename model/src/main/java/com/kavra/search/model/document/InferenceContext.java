package com.kavra.search.model.document;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingBuilder;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What the documents that add fields in one change of a mapping share. Not thread-safe.
 *
 * <p>The first value of a new field decides its type, except that an integer gives a double field
 * if any of the documents has a fraction in that field.
 */
public final class InferenceContext {
  /** More than the depth of a mapping, each level of which may need a round. */
  private static final int MAX_ROUND_COUNT = 24;

  /** Bounds the work of a replica, which does not know the index's own limit. */
  private static final int MAX_ADDED_STORED_FIELD_COUNT = 10_000;

  private final int fieldLimit;
  private final FeatureVersion version;
  private final Set<String> fractionalPaths = new HashSet<>();
  private final Map<String, String> wideningRefusalsByField = new HashMap<>();

  /** Creates a context with the latest rules. */
  public InferenceContext(int fieldLimit) {
    this(fieldLimit, FeatureVersion.LATEST);
  }

  /**
   * @param fieldLimit the most fields and objects of the mapping
   */
  public InferenceContext(int fieldLimit, FeatureVersion version) {
    this.fieldLimit = fieldLimit;
    this.version = version;
  }

  /** Notes the fractions that {@code other} has found so far. */
  public void copyFractions(InferenceContext other) {
    addFractions(other.fractionalPaths);
  }

  /**
   * Notes and returns the unmapped fields in which {@code json} has a fraction, unless it is
   * invalid.
   */
  public Set<String> scanDocument(Mapping mapping, byte[] json) {
    try {
      Set<String> paths = DocumentParser.listFractionalPaths(mapping, json, this);
      addFractions(paths);
      return paths;
    } catch (KavraException _) {
      // extendMapping reports the error.
      return Set.of();
    }
  }

  /** Notes the result of an earlier {@link #scanDocument} under the same mapping. */
  public void addFractions(Collection<String> paths) {
    paths.stream().limit(fieldLimit - fractionalPaths.size()).forEach(fractionalPaths::add);
  }

  /** Returns {@code mapping} with the fields that {@code json} adds, or throws a 400. */
  public Mapping extendMapping(Mapping mapping, byte[] json) {
    return extendMapping(mapping, json, _ -> false, 0);
  }

  /**
   * Like {@link #extendMapping(Mapping, byte[])}, but stops once the field {@code path} is mapped.
   * So it neither validates the value of that field nor adds its {@code copy_to} targets.
   */
  public Mapping extendMappingToField(Mapping mapping, byte[] json, String path) {
    return extendMapping(mapping, json, extended -> extended.findField(path) != null, 0);
  }

  /** Returns {@code mapping} with the result of {@link #inferStoredFields}, or throws a 400. */
  public Mapping mergeStoredFields(Mapping mapping, Mapping storedFields) {
    MappingBuilder accepted = new MappingBuilder(storedFields);
    for (FieldMapping field : storedFields.getVisibleFields()) {
      String cause = wideningRefusalsByField.get(field.name());
      if (cause != null && LongWidening.isWidened(field)) {
        if (ignoresRefusedFractions(field)) {
          accepted.replaceField(LongWidening.fixType(field));
          continue;
        }
        throw ErrorType.MAPPER_PARSING.createException(
            "the stored document has a fraction in field [%s] of the inferred type [long], which cannot change to [double] %s",
            field.name(), cause);
      }
    }
    return mapping.mergeDynamic(accepted.build(), fieldLimit);
  }

  /** Like {@link #inferStoredFields(Mapping, byte[], FeatureVersion)}, with the latest rules. */
  public static Mapping inferStoredFields(Mapping mapping, byte[] json) {
    return inferStoredFields(mapping, json, FeatureVersion.LATEST);
  }

  /**
   * Returns the fields that the stored document {@code json} adds to {@code mapping}. Throws only
   * {@link KavraException}, because replicas call it.
   */
  public static Mapping inferStoredFields(Mapping mapping, byte[] json, FeatureVersion version) {
    Mapping.Size size = mapping.getSize();
    InferenceContext inference =
        new InferenceContext(
            size.fieldCount() + size.objectCount() + MAX_ADDED_STORED_FIELD_COUNT, version);
    try {
      inference.scanDocument(mapping, json);
      return inference.extendMapping(mapping, json).extractChanges(mapping);
    } catch (RuntimeException e) {
      throw KavraException.from(e);
    }
  }

  private Mapping extendMapping(
      Mapping mapping, byte[] json, Predicate<Mapping> isComplete, int roundCount) {
    if (isComplete.test(mapping)) {
      return mapping;
    }
    Mapping update = DocumentParser.parse(mapping, json, this).dynamicUpdate();
    if (update == null) {
      return mapping;
    }
    Mapping extended = mapping.mergeDynamic(update, fieldLimit);
    if (roundCount == MAX_ROUND_COUNT) {
      throw ErrorType.MAPPER_PARSING.createException(
          "dynamic templates still add fields after %d rounds: %.200s", roundCount, update);
    }
    // A value can contradict the type that an earlier one chose, and a template can add an object
    // or a copy_to whose content is still unmapped.
    return extendMapping(extended, json, isComplete, roundCount + 1);
  }

  FeatureVersion getVersion() {
    return version;
  }

  public int getFieldLimit() {
    return fieldLimit;
  }

  public boolean hasFractions(String path) {
    return fractionalPaths.contains(path);
  }

  /**
   * Makes a fraction in the inferred long {@code fieldName} an error, whose message ends with
   * {@code cause}.
   */
  public void refuseWidening(String fieldName, String cause) {
    wideningRefusalsByField.put(fieldName, cause);
  }

  private boolean ignoresRefusedFractions(FieldMapping field) {
    return field.options().ignoresMalformed() && version.isAtLeast(FeatureVersion.V5);
  }

  /** Returns the definition that a fraction gives the widened {@code field}, or throws a 400. */
  FieldMapping resolveWidening(FieldMapping field, String text) {
    String cause = wideningRefusalsByField.get(field.name());
    if (cause == null) {
      return field;
    }
    if (!ignoresRefusedFractions(field)) {
      throw ValueCollector.createValueError(
          field.name(),
          FieldType.LONG,
          text,
          "the inferred type cannot hold this fraction, and cannot change to [double] " + cause);
    }
    return LongWidening.fixType(field);
  }
}
