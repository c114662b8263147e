package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.result.ValueFormat;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.mapping.FieldMapping;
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
 * sort field is listed if only some indices have widened it.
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
                    request.sort().stream()
                        .distinct()
                        .flatMap(key -> selectPartlyWidenedField(key, mappings)))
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

  private static Stream<FieldMapping> selectPartlyWidenedField(
      SortKey key, List<Mapping> mappings) {
    if (!(key instanceof SortKey.Field fieldKey)) {
      return Stream.empty();
    }
    List<FieldMapping> widened =
        mappings.stream()
            .map(mapping -> mapping.findField(fieldKey.field()))
            .filter(Objects::nonNull)
            .filter(LongWidening::isWidened)
            .toList();
    return widened.size() == mappings.size() ? Stream.empty() : widened.stream().limit(1);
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
