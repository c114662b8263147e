package com.kavra.search.engine.search.fields;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Floats;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.fields.RequestedFields.Target;
import com.kavra.search.engine.search.script.LeafScript;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.geo.GeoPoint;
import com.kavra.search.model.geo.GeoPointParser;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.script.SearchScript;
import com.kavra.search.model.search.HitFields;
import com.kavra.search.scheduler.CurrentTask;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/**
 * Renders the {@code docvalue_fields}, {@code script_fields} and {@code fields} of hits. Immutable.
 */
public final class FieldRenderer {
  private static final ObjectWriter VALUE_WRITER =
      Json.MAPPER.rebuild().disable(SerializationFeature.WRAP_EXCEPTIONS).build().writer();

  /** The objects of {@code params._source}, for each byte of its JSON. */
  private static final long PARSED_SOURCE_BYTES_PER_BYTE = 32;

  private static final int EMPTY_OBJECT_BYTES = 2;

  private final IndexSchema schema;
  private final String level;
  private final SourceFilter mappedSource;
  private final IndexAnalyzers analyzers;
  private final RequestedFields docValues;
  private final RequestedFields sourceFields;
  private final SourceValues sourceValues;
  private final List<HitFields.ScriptedField> scriptFields;
  private final List<SearchScript> scripts;

  /** The names of the doc values if hits show nothing else, and no name twice; otherwise none. */
  private final List<SerializedString> plainNames;

  private FieldRenderer(
      HitFields fields, IndexSchema schema, String level, SourceFilter mappedSource) {
    this.schema = schema;
    this.level = level;
    this.mappedSource = mappedSource;
    analyzers = IndexAnalyzers.forSettings(schema.analysis());
    docValues = RequestedFields.resolveDocValues(fields.docValueFields(), schema, level);
    sourceFields = RequestedFields.resolveSourceFields(fields.sourceFields(), schema, level);
    sourceValues = new SourceValues(schema, mappedSource, sourceFields.getTargets());
    scriptFields = fields.scriptFields();
    scripts =
        scriptFields.stream()
            .map(
                field ->
                    LeafScript.compileScript(
                        field.script(), schema.mapping(), schema.featureVersion()))
            .toList();
    plainNames =
        docValues.hasOnlyDistinctTargets() && fields.sourceFields().isEmpty() && scripts.isEmpty()
            ? docValues.getTargets().stream()
                .map(target -> new SerializedString(target.name()))
                .toList()
            : List.of();
  }

  /**
   * Resolves {@code fields} for hits in {@code level}, or throws a 400. Returns null if it has none
   * of the three options.
   *
   * @param mappedSource the part of the source that a response may show
   */
  public static @Nullable FieldRenderer compile(
      HitFields fields, IndexSchema schema, String level, SourceFilter mappedSource) {
    if (!fields.sourceFields().isEmpty() || !fields.scriptFields().isEmpty()) {
      schema.featureVersion().checkSupports(FeatureVersion.V6, "[fields] or [script_fields]");
    } else if (fields.docValueFields().isEmpty()) {
      return null;
    }
    return new FieldRenderer(fields, schema, level, mappedSource);
  }

  /** Returns whether each hit's source is read. */
  public boolean readsSource() {
    return !sourceFields.getTargets().isEmpty();
  }

  /**
   * Returns the renderer for {@code context}, which is of the hits' level and is never suspended.
   */
  public LeafRenderer openLeaf(LeafContext context) {
    return new LeafRenderer(context);
  }

  /** The renderer in one leaf. Not thread-safe. */
  public final class LeafRenderer {
    private final Leaf leaf;

    /** By target of the doc values; null where they are derived from the source. */
    private final List<@Nullable DocValueReader> readers = new ArrayList<>();

    private final SourceValues derivedDocValues;
    private final List<LeafScript> leafScripts;

    private final boolean readsOnlyIndex;
    private int[] batch = {};
    private long reservedBytes;

    private LeafRenderer(LeafContext context) {
      leaf = context.getLeaf();
      // The index of a field that lacks values fails every read.
      boolean readsIndex =
          level.equals(NestedLevels.ROOT)
              && schema.featureVersion().isAtLeast(FeatureVersion.V6)
              && context.getSnapshot().getIncompleteDocumentIds().isEmpty();
      List<Target> derivedTargets = new ArrayList<>();
      for (Target target : docValues.getTargets()) {
        DocValueReader reader = readsIndex ? DocValueReader.tryOpen(target, context) : null;
        readers.add(reader);
        if (reader == null) {
          derivedTargets.add(target);
        }
      }
      readsOnlyIndex = !plainNames.isEmpty() && derivedTargets.isEmpty();
      derivedDocValues = new SourceValues(schema, SourceFilter.ALL, derivedTargets);
      leafScripts = scripts.stream().map(script -> new LeafScript(script, context)).toList();
    }

    /** Makes {@link #renderFields} faster for at most a batch of ascending {@code documents}. */
    public void loadBatch(int[] documents) {
      if (readsOnlyIndex) {
        batch = documents;
        readers.forEach(reader -> requireNonNull(reader).loadBatch(documents));
      }
    }

    /** Returns a JSON object with an array for each field that has a value, or null if none has. */
    public byte @Nullable [] renderFields(int document) {
      ByteArrayOutputStream output = new ByteArrayOutputStream(/* size= */ 0);
      try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
        generator.writeStartObject();
        int batchIndex = Arrays.binarySearch(batch, document);
        if (batchIndex >= 0) {
          writeLoadedValues(generator, document, batchIndex);
        } else {
          Map<String, List<?>> valuesByName = new LinkedHashMap<>();
          addDocValues(document, valuesByName);
          addScriptFields(document, valuesByName);
          addSourceFields(document, valuesByName);
          valuesByName.forEach((name, values) -> writeValues(generator.writeName(name), values));
        }
        generator.writeEndObject();
      }
      byte[] json = output.size() == EMPTY_OBJECT_BYTES ? null : output.toByteArray();
      if (reservedBytes > 0) {
        CurrentTask.releaseMemory(reservedBytes);
        reservedBytes = 0;
      }
      return json;
    }

    private void writeLoadedValues(JsonGenerator json, int document, int batchIndex) {
      for (int i = 0; i < readers.size(); i++) {
        DocValueReader reader = requireNonNull(readers.get(i));
        Object only = reader.findOnlyValue(batchIndex);
        if (only != null) {
          writeValue(json.writeName(plainNames.get(i)).writeStartArray(), only);
          json.writeEndArray();
          continue;
        }
        List<?> values = reader.readValues(document, this::reserveMemory);
        if (!values.isEmpty()) {
          writeValues(json.writeName(plainNames.get(i)), values);
        }
      }
    }

    /** A field that is requested twice, as in two formats, has its values twice. */
    private void addDocValues(int document, Map<String, List<?>> valuesByName) {
      docValues.addMetadata(leaf, document, valuesByName);
      LongConsumer reserver = this::reserveMemory;
      Map<Integer, List<FieldValue>> parsed =
          derivedDocValues.parseValues(leaf, document, reserver);
      for (int i = 0; i < readers.size(); i++) {
        Target target = docValues.getTargets().get(i);
        DocValueReader reader = readers.get(i);
        List<?> values =
            reader != null
                ? reader.readValues(document, reserver)
                : deriveDocValues(target, selectValues(parsed, target));
        if (!values.isEmpty()) {
          valuesByName.merge(
              target.name(),
              values,
              (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
        }
      }
    }

    private void addScriptFields(int document, Map<String, List<?>> valuesByName) {
      for (int i = 0; i < leafScripts.size(); i++) {
        try {
          List<?> values =
              leafScripts.get(i).interpretValues(document, () -> readScriptSource(document));
          if (!values.isEmpty()) {
            reserveMemory(SourceValues.VALUE_BYTES * values.size());
            valuesByName.putIfAbsent(scriptFields.get(i).name(), values);
          }
        } catch (KavraException e) {
          if (!scriptFields.get(i).ignoresFailure() || e.getType() != ErrorType.ILLEGAL_ARGUMENT) {
            throw e;
          }
        }
      }
    }

    private byte[] readScriptSource(int document) {
      byte[] source =
          mappedSource.applyAtPath(level, leaf.getSource(document), CurrentTask::pollPreemption);
      reserveMemory(
          Math.min(PARSED_SOURCE_BYTES_PER_BYTE * source.length, Json.estimateParsedBytes(source)));
      return source;
    }

    private void addSourceFields(int document, Map<String, List<?>> valuesByName) {
      sourceFields.addMetadata(leaf, document, valuesByName);
      Map<Integer, List<FieldValue>> parsed =
          sourceValues.parseValues(leaf, document, this::reserveMemory);
      for (Target target : sourceFields.getTargets()) {
        List<Object> values = new ArrayList<>(0);
        for (FieldValue value : selectValues(parsed, target)) {
          if (value.vector() != null) {
            values.addAll(Floats.asList(value.vector()));
          } else {
            values.add(renderSourceValue(target, value));
          }
        }
        if (!values.isEmpty()) {
          valuesByName.put(target.name(), values);
        }
      }
    }

    private List<FieldValue> selectValues(Map<Integer, List<FieldValue>> parsed, Target target) {
      List<FieldValue> values = parsed.getOrDefault(target.field().ordinal(), List.of());
      CurrentTask.pollPreemption();
      if (!values.isEmpty()) {
        reserveMemory(SourceValues.VALUE_BYTES * values.size());
      }
      return values;
    }

    private void reserveMemory(long byteCount) {
      CurrentTask.reserveMemory(byteCount);
      reservedBytes += byteCount;
    }
  }

  private List<?> deriveDocValues(Target target, List<FieldValue> values) {
    FieldMapping field = target.field();
    if (field.type() == FieldType.KEYWORD) {
      return values.stream()
          .map(value -> new BytesRef(analyzers.normalizeValue(field, value.text())))
          .sorted()
          .distinct()
          .map(BytesRef::utf8ToString)
          .toList();
    }
    return values.stream()
        .mapToLong(FieldValue::number)
        .sorted()
        .mapToObj(
            number -> field.getColumnHandler().renderDocValue(field, number, target.dateFormat()))
        .toList();
  }

  private Object renderSourceValue(Target target, FieldValue value) {
    FieldMapping field = target.field();
    return switch (field.type()) {
      case KEYWORD -> analyzers.normalizeValue(field, value.text());
      case FLOAT -> (float) field.decodeValue(value.number());
      case GEO_POINT -> {
        GeoPoint point = GeoPointParser.parsePoint(value.text());
        yield ImmutableMap.of(
            "type", "Point", "coordinates", List.of(point.longitude(), point.latitude()));
      }
      default ->
          field.hasColumn()
              ? field.getColumnHandler().renderDocValue(field, value.number(), target.dateFormat())
              : value.text();
    };
  }

  private static void writeValues(JsonGenerator json, List<?> values) {
    CurrentTask.pollPreemption();
    json.writeStartArray();
    values.forEach(value -> writeValue(json, value));
    json.writeEndArray();
  }

  private static void writeValue(JsonGenerator json, @Nullable Object value) {
    switch (value) {
      case Long number -> json.writeNumber(number);
      case Double number -> json.writeNumber(number);
      case String text -> json.writeString(text);
      case Boolean flag -> json.writeBoolean(flag);
      case null, default -> VALUE_WRITER.writeValue(json, value);
    }
  }
}
