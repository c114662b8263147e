package com.kavra.search.engine.search.fields;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.plan.FieldPatterns;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.DateFormat;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.search.HitFields;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The patterns of {@code fields} or {@code docvalue_fields}, resolved against a mapping. Immutable.
 */
final class RequestedFields {
  private static final Set<String> METADATA_FIELDS = Set.of("_id", "_seq_no", "_version");

  private final Set<String> metadataFields = new TreeSet<>();
  private final List<Target> targets = new ArrayList<>();

  /** A requested field without doc values, which fails only a search that has a hit. */
  private @Nullable FieldMapping unsupportedField;

  /** {@code name} differs from that of {@code field} if a parent includes a nested field. */
  record Target(String name, FieldMapping field, DateFormat dateFormat) {}

  private RequestedFields() {}

  /** Resolves {@code docvalue_fields} for hits in {@code level}, or throws a 400. */
  static RequestedFields resolveDocValues(
      List<HitFields.DocValueField> requested, IndexSchema schema, String level) {
    RequestedFields result = new RequestedFields();
    result.addTargets(
        "docvalue_fields",
        requested,
        schema,
        HitFields.MAX_FIELD_COUNT,
        named -> {
          if (!named.hasDocValues() || named.hasVectors()) {
            result.unsupportedField = named;
            return null;
          }
          return schema.mapping().getLevels().findField(level, named.name());
        });
    return result;
  }

  /** Resolves {@code fields} for hits in {@code level}, or throws a 400. */
  static RequestedFields resolveSourceFields(
      List<HitFields.DocValueField> requested, IndexSchema schema, String level) {
    RequestedFields result = new RequestedFields();
    NestedLevels levels = schema.mapping().getLevels();
    result.addTargets(
        "fields",
        requested,
        schema,
        Integer.MAX_VALUE,
        named ->
            level.equals(NestedLevels.ROOT) || levels.getLevel(named).equals(level) ? named : null);
    // The last format of a field applies, as in OpenSearch.
    Set<String> names = new HashSet<>();
    List<Target> distinct =
        result.targets.reversed().stream().filter(target -> names.add(target.name())).toList();
    result.targets.clear();
    result.targets.addAll(distinct.reversed());
    return result;
  }

  /** Returns whether each requested field is a target with a name of its own. */
  boolean hasOnlyDistinctTargets() {
    return metadataFields.isEmpty()
        && unsupportedField == null
        && targets.stream().map(Target::name).distinct().count() == targets.size();
  }

  List<Target> getTargets() {
    return targets;
  }

  /**
   * Adds the requested metadata fields of {@code document} to {@code valuesByName}, or throws a
   * 400.
   */
  void addMetadata(Leaf leaf, int document, Map<String, List<?>> valuesByName) {
    if (unsupportedField != null) {
      unsupportedField.checkSortable();
    }
    for (String name : metadataFields) {
      Object value =
          switch (name) {
            case "_id" -> leaf.getId(document);
            case "_seq_no" -> leaf.getSequenceNumber(document);
            default -> leaf.getVersion(document);
          };
      valuesByName.put(name, List.of(value));
    }
  }

  private void addTargets(
      String option,
      List<HitFields.DocValueField> requested,
      IndexSchema schema,
      int maxCount,
      Function<FieldMapping, @Nullable FieldMapping> selector) {
    for (HitFields.DocValueField entry : requested) {
      if (METADATA_FIELDS.contains(entry.pattern())) {
        metadataFields.add(entry.pattern());
        continue;
      }
      QueryParser.checkSearchable(option, entry.pattern());
      for (FieldMapping named : FieldPatterns.listFields(schema.mapping(), entry.pattern())) {
        FieldMapping field = selector.apply(named);
        if (field != null) {
          targets.add(
              new Target(
                  named.name(),
                  field,
                  resolveFormat(option, named, entry.format(), schema.featureVersion())));
        }
      }
      if (targets.size() > maxCount) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "[%s] may match at most %d fields, got %d", option, maxCount, targets.size());
      }
    }
  }

  private static DateFormat resolveFormat(
      String option, FieldMapping field, @Nullable String format, FeatureVersion version) {
    try {
      checkArgument(
          format == null || field.type() == FieldType.DATE, "only a date field takes one");
      return format == null
          ? field.getDateFormat()
          : DateFormat.forPattern(
              DateFormat.selectRules(DateFormat.checkSearchPattern(format), version));
    } catch (IllegalArgumentException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "invalid [format] for [%s] in [%s]: %s", field.name(), option, e.getMessage());
    }
  }
}
