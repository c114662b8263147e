package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.result.ValueFormat;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.ObjectMapping;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.CompositeSource;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregated fields that only some indices of a search map. The other indices use these
 * definitions, so that {@code missing}, bounds and keys have one meaning in all partial results. A
 * field that orders hits or composite buckets is listed if only some indices have widened it, or if
 * it has integers, or is a float, in only some.
 */
public record FallbackFields(List<FieldMapping> fields) {
  public static final FallbackFields NONE = new FallbackFields(List.of());

  private static final Codec<FieldMapping> FIELD_CODEC = Codec.ofRecord(FieldMapping.class);

  public static final Codec<FallbackFields> CODEC =
      Codec.of(
          (writer, fallbacks) -> writer.writeList(fallbacks.fields, FIELD_CODEC::write),
          reader -> new FallbackFields(reader.readList(FIELD_CODEC::read)));

  /** Returns the fields for a search of the indices with {@code mappings}. */
  public static FallbackFields selectFields(SearchRequest request, List<Mapping> mappings) {
    return mappings.size() < 2
        ? NONE
        : new FallbackFields(
            Stream.concat(
                    streamFieldNames(request.aggregations())
                        .distinct()
                        .flatMap(name -> selectDefinition(name, mappings)),
                    Stream.concat(
                        streamOrderFields(request.sort(), request.aggregations())
                            .distinct()
                            .flatMap(name -> selectMixedField(name, mappings)),
                        request.sort().stream()
                            .flatMap(key -> selectMixedByUnmappedType(key, mappings))))
                .toList());
  }

  public boolean hasField(FieldMapping field) {
    return fields.stream().anyMatch(listed -> listed.name().equals(field.name()));
  }

  /** Returns the field of {@code mapping}, else its fallback, or null if no index maps it. */
  @Nullable FieldMapping findField(Mapping mapping, String name) {
    FieldMapping mapped = mapping.findField(name);
    if (mapped != null) {
      return mapped;
    }
    for (FieldMapping field : fields) {
      if (field.name().equals(name) || field.name().equals(ObjectMapping.trimName(name))) {
        return field;
      }
    }
    return null;
  }

  /** Of several definitions, selects the one whose format a merged result has. */
  private static Stream<FieldMapping> selectDefinition(String name, List<Mapping> mappings) {
    List<FieldMapping> definitions =
        mappings.stream().map(mapping -> mapping.findField(name)).filter(Objects::nonNull).toList();
    return definitions.size() == mappings.size()
        ? Stream.empty()
        : definitions.stream()
            .max(Comparator.comparing(ValueFormat::forField, ValueFormat.PRECEDENCE))
            .stream();
  }

  private static Stream<FieldMapping> selectMixedField(String name, List<Mapping> mappings) {
    List<FieldMapping> definitions =
        mappings.stream().map(mapping -> mapping.findField(name)).filter(Objects::nonNull).toList();
    List<FieldMapping> widened = definitions.stream().filter(LongWidening::isWidened).toList();
    if (!widened.isEmpty()) {
      return widened.size() == mappings.size() ? Stream.empty() : Stream.of(widened.getFirst());
    }
    long floatCount = definitions.stream().filter(field -> field.type() == FieldType.FLOAT).count();
    return definitions.stream().anyMatch(field -> field.type().isIntegral())
            || (floatCount > 0 && floatCount < definitions.size())
        ? definitions.stream()
            .filter(field -> ValueFormat.forField(field).kind() == ValueFormat.Kind.DECIMAL)
            .limit(1)
        : Stream.empty();
  }

  /** An index that lacks the field gives {@code missing} the precision of {@code unmapped_type}. */
  private static Stream<FieldMapping> selectMixedByUnmappedType(
      SortKey key, List<Mapping> mappings) {
    if (!(key instanceof SortKey.Field field)
        || field.missingValue() == null
        || field.unmappedType() == null
        || mappings.stream().allMatch(mapping -> mapping.findField(field.field()) != null)) {
      return Stream.empty();
    }
    boolean isUnmappedFloat = FieldType.FLOAT.toString().equals(field.unmappedType());
    return mappings.stream()
        .map(mapping -> mapping.findField(field.field()))
        .filter(Objects::nonNull)
        .filter(definition -> (definition.type() == FieldType.FLOAT) != isUnmappedFloat)
        .limit(1);
  }

  private static Stream<String> streamOrderFields(
      List<SortKey> keys, List<Aggregation> aggregations) {
    return Stream.concat(
        keys.stream()
            .flatMap(
                key ->
                    key instanceof SortKey.Field field ? Stream.of(field.field()) : Stream.empty()),
        aggregations.stream().flatMap(FallbackFields::streamOrderFields));
  }

  private static Stream<String> streamOrderFields(Aggregation aggregation) {
    return Stream.concat(
        aggregation instanceof Aggregation.Composite composite
            ? composite.sources().stream().map(CompositeSource::field)
            : Stream.empty(),
        streamOrderFields(
            aggregation instanceof Aggregation.TopHits topHits
                ? topHits.options().sort()
                : List.of(),
            aggregation.subAggregations()));
  }

  private static Stream<String> streamFieldNames(List<Aggregation> aggregations) {
    return aggregations.stream()
        .flatMap(
            aggregation ->
                Stream.concat(
                    aggregation instanceof Aggregation.Composite composite
                        ? composite.sources().stream().map(CompositeSource::field)
                        : Stream.of(aggregation.field()),
                    streamFieldNames(aggregation.subAggregations())));
  }
}
