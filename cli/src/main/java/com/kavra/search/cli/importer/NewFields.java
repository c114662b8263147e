package com.kavra.search.cli.importer;

import static com.kavra.search.cli.importer.IndexMapping.DOUBLE_SAMPLE;
import static com.kavra.search.cli.importer.IndexMapping.INTEGER_SAMPLE;
import static com.kavra.search.cli.importer.IndexMapping.TEXT_SAMPLE;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.ObjectMapping;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gives each field that an import adds a type that holds all its values, and that does not depend
 * on the order in which concurrent requests arrive. Every value is passed to {@link #observeValue}
 * before any document is converted.
 */
final class NewFields {
  /** Far more than an index maps. It bounds the memory for inputs whose keys are data. */
  private static final int MAX_OBSERVED_PATH_COUNT = 100_000;

  private final Map<String, ObservedField> fieldsByPath = new LinkedHashMap<>();
  private final Set<String> pathsWithRejectedFirstValue = new HashSet<>();
  private final Set<String> fractionalPaths = new HashSet<>();

  /** The paths whose mapping depends on a first value that has not been sent. */
  private final Set<String> undecidedPaths = new HashSet<>();

  void observeValue(IndexMapping mapping, String path, JsonNode value) {
    if (value.isNull()) {
      return;
    }
    ObservedField field = fieldsByPath.get(path);
    if (field == null) {
      if (fieldsByPath.size() >= MAX_OBSERVED_PATH_COUNT) {
        return;
      }
      if (mapping.isRejectedByTemplate(path, value)) {
        if (pathsWithRejectedFirstValue.size() < MAX_OBSERVED_PATH_COUNT) {
          pathsWithRejectedFirstValue.add(path);
        }
        return;
      }
      field = new ObservedField(mapping, path, value);
      fieldsByPath.put(path, field);
    }
    field.observeValue(value);
  }

  /** Maps the fields whose inferred type would not hold every value, and reports what it does. */
  void applyMapping(IndexMapping mapping, String inputName, RowSink sink) {
    mapping.createIndexForFields(fieldsByPath.keySet(), sink);
    fractionalPaths.clear();
    undecidedPaths.clear();
    Map<String, ObservedField> copiesByPath = new LinkedHashMap<>();
    Multimap<String, String> sourcePathsByTarget = HashMultimap.create();
    fieldsByPath.forEach(
        (path, field) -> {
          FieldMapping resolved = resolveField(mapping, path, field, inputName, sink);
          if (resolved == null) {
            return;
          }
          for (String target : resolved.options().getCopyTargets()) {
            if (mapping.mapping().findField(target) == null && !fieldsByPath.containsKey(target)) {
              sourcePathsByTarget.put(target, path);
              for (JsonNode value : field.listCopiedSamples(resolved)) {
                copiesByPath
                    .computeIfAbsent(target, _ -> new ObservedField(mapping, target, value))
                    .observeValue(value);
              }
            }
          }
        });
    copiesByPath.forEach(
        (target, copy) -> {
          if (copy.isMixed()) {
            var _ = resolveMixedField(mapping, target, copy, inputName, sink);
          }
          if (undecidedPaths.remove(target)) {
            undecidedPaths.addAll(sourcePathsByTarget.get(target));
          }
        });
  }

  /**
   * Rewrites 5 as 5.0 where an integer would select another mapping than a later 5.99, and where
   * both are indexed alike. Returns whether {@code document} may decide a type, and must be stored
   * before later ones.
   */
  boolean convertDocument(ObjectNode document) {
    Set<String> decidingPaths = new HashSet<>();
    if (!undecidedPaths.isEmpty() || !fractionalPaths.isEmpty()) {
      ScalarVisitor.visitDocument(
          document,
          (path, value) -> {
            if (!value.isNull() && undecidedPaths.contains(path)) {
              decidingPaths.add(path);
              // The values before the first observed one are rejected, and so decide nothing.
              if (Objects.requireNonNull(fieldsByPath.get(path)).hasTypeOfFirstValue(value)) {
                undecidedPaths.remove(path);
              }
            }
            Scalar scalar = Scalar.fromNode(value);
            return scalar.token() == JsonToken.VALUE_NUMBER_INT
                    && !Scalar.isUnsafeInteger(value)
                    && fractionalPaths.contains(path)
                ? Scalar.createNumberNode(scalar.text() + ".0")
                : value;
          });
    }
    return !decidingPaths.isEmpty();
  }

  /** Returns the mapping that {@code path} has or gets. It may be null if no template applies. */
  private @Nullable FieldMapping resolveField(
      IndexMapping mapping, String path, ObservedField field, String inputName, RowSink sink) {
    FieldMapping existing = mapping.mapping().findField(path);
    if (existing != null) {
      return existing;
    }
    String parentPath = ObjectMapping.getParentPath(path);
    if (fieldsByPath.containsKey(parentPath)) {
      undecidedPaths.addAll(List.of(path, parentPath));
    }
    if (pathsWithRejectedFirstValue.contains(path)) {
      undecidedPaths.add(path);
    }
    if (field.isMixed()) {
      return resolveMixedField(mapping, path, field, inputName, sink);
    }
    return mapping.mapping().getOptions().findTemplate(path, field.getInferredType()) == null
        ? null
        : mapping.predictField(path, field.getSampleValue());
  }

  /**
   * Selects the mapping that one request with all the values would, or a wider one if that cannot
   * hold them. Returns it, or null if the dynamic rules add no field.
   */
  private @Nullable FieldMapping resolveMixedField(
      IndexMapping mapping, String path, ObservedField field, String inputName, RowSink sink) {
    List<FieldMapping> forFirstValue = mapping.predictFields(path, field.getSampleValue());
    List<FieldMapping> forFraction =
        field.infersFromFraction() ? mapping.predictFields(path, DOUBLE_SAMPLE) : List.of();
    List<FieldMapping> selected = forFraction.isEmpty() ? forFirstValue : forFraction;
    if (selected.isEmpty()) {
      return null;
    }
    FieldType requiredType = findRequiredType(field, selected.getFirst());
    if (requiredType != null) {
      JsonNode sample = requiredType == FieldType.TEXT ? TEXT_SAMPLE : DOUBLE_SAMPLE;
      List<FieldMapping> wider = mapping.predictFields(path, sample);
      if (isWider(wider, requiredType, forFirstValue)
          && mapping.tryAddField(path, sample, /* isOptional= */ false, sink)) {
        sink.printNote(
            "%s: not every value of [%s] fits the type %s of the first, so it is mapped as %s"
                .formatted(inputName, path, field.getInferredType(), wider.getFirst().type()));
        return wider.getFirst();
      }
    }
    if (forFraction.isEmpty()
        || forFraction.equals(mapping.predictFields(path, INTEGER_SAMPLE))
        || !tryMapAsFraction(mapping, path, field, forFraction, sink)) {
      undecidedPaths.add(path);
    }
    return selected.getFirst();
  }

  /** Returns a type that holds every value of {@code field}, or null to keep {@code selected}. */
  private static @Nullable FieldType findRequiredType(ObservedField field, FieldMapping selected) {
    FieldType requiredType = field.findRequiredType();
    boolean hasInferredKind =
        selected.type() == field.getInferredType()
            || (ObservedField.isNumber(selected) && field.startsWithNumber());
    return !hasInferredKind
            || (requiredType == FieldType.TEXT && selected.options().ignoresMalformed())
        ? null
        : requiredType;
  }

  private static boolean isWider(
      List<FieldMapping> fields, FieldType requiredType, List<FieldMapping> forFirstValue) {
    if (fields.isEmpty()) {
      return false;
    }
    if (requiredType == FieldType.TEXT) {
      return Set.of(FieldType.TEXT, FieldType.KEYWORD).contains(fields.getFirst().type());
    }
    // Under INFERENCE_VERSION, the first value may give a float in place of an inferred double.
    return !fields.equals(forFirstValue)
        || fields.stream().anyMatch(field -> field.options().isInferred());
  }

  /**
   * Gives {@code path} the mapping {@code forFraction}. Returns false if that still depends on
   * which row is stored first.
   */
  private boolean tryMapAsFraction(
      IndexMapping mapping,
      String path,
      ObservedField field,
      List<FieldMapping> forFraction,
      RowSink sink) {
    // Rewriting needs no admin key, but a string sub-field or a copy would index the added ".0".
    if (fieldsByPath.containsKey(path)
        && forFraction.stream()
            .allMatch(
                mapped ->
                    ObservedField.isNumber(mapped)
                        && mapped.options().getCopyTargets().isEmpty())) {
      fractionalPaths.add(path);
      return field.hasOnlyNumberTokens();
    }
    // The cluster reaches the same mapping from a first fraction, or by widening an inferred long.
    boolean isOptional =
        field.getInferredType() != FieldType.LONG || mapping.hasOneNumberTemplate(path);
    return mapping.tryAddField(path, DOUBLE_SAMPLE, isOptional, sink);
  }
}
