package com.kavra.search.engine.search.similar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.kavra.search.engine.analysis.IndexAnalyzers;
import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.analysis.Token;
import com.kavra.search.engine.search.plan.AuxiliaryFields;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.mapping.ObjectMapping;
import com.kavra.search.model.query.MoreLikeThis;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;

/** Counts the terms of the examples of one {@code more_like_this} query in one index. */
final class ExampleTerms {
  private static final long TERM_BYTES = 96;

  private final MoreLikeThis query;
  private final IndexSchema schema;
  private final Function<MoreLikeThis.Reference, List<byte[]>> sourceFinder;
  private final List<FieldMapping> fields;

  ExampleTerms(
      MoreLikeThis query,
      IndexSchema schema,
      Function<MoreLikeThis.Reference, List<byte[]>> sourceFinder) {
    this.query = query;
    this.schema = schema;
    this.sourceFinder = sourceFinder;
    query
        .fields()
        .forEach(
            name -> AuxiliaryFields.checkName(schema.mapping(), schema.featureVersion(), name));
    fields = resolveFields(query, schema.mapping());
  }

  List<FieldMapping> getFields() {
    return fields;
  }

  /** Returns the acceptable terms of {@code examples} by field. */
  Map<FieldMapping, Multiset<String>> countTerms(Iterable<MoreLikeThis.Example> examples) {
    Map<FieldMapping, Multiset<String>> termsByField = new LinkedHashMap<>();
    for (FieldMapping field : fields) {
      Multiset<String> terms = HashMultiset.create();
      Supplier<Set<String>> paths = Suppliers.memoize(() -> listSourcePaths(field));
      for (MoreLikeThis.Example example : examples) {
        CurrentTask.pollPreemption();
        List<String> values = listValues(example, field, paths);
        if (!values.isEmpty()) {
          var _ =
              selectAnalyzer(example, field)
                  .reduceTokens(values, tokens -> addTerms(tokens, terms));
        }
      }
      termsByField.put(field, terms);
    }
    return termsByField;
  }

  private List<String> listValues(
      MoreLikeThis.Example example, FieldMapping field, Supplier<Set<String>> paths) {
    return switch (example) {
      case MoreLikeThis.Text _ when query.fields().isEmpty() ->
          throw ErrorType.INVALID_QUERY.createException(
              "[more_like_this] requires [fields] for a text");
      case MoreLikeThis.Text(String text) ->
          field.equals(fields.getFirst()) ? List.of(text) : List.of();
      case MoreLikeThis.Artificial(String json) ->
          extractValues(List.of(json.getBytes(UTF_8)), field, paths.get());
      case MoreLikeThis.Reference reference ->
          extractValues(sourceFinder.apply(reference), field, paths.get());
    };
  }

  /** Returns the path of {@code field}, and those of the fields that are copied to it. */
  private Set<String> listSourcePaths(FieldMapping field) {
    Set<String> paths = new HashSet<>(Set.of(field.getSourcePath()));
    for (FieldMapping other : schema.mapping().getVisibleFields()) {
      if (other.options().getCopyTargets().contains(field.getSourcePath())) {
        paths.add(other.getSourcePath());
      }
    }
    return paths;
  }

  /** Reads the sources without the mapping, which one from another index need not fit. */
  private static List<String> extractValues(
      List<byte[]> sources, FieldMapping field, Set<String> paths) {
    List<String> values = new ArrayList<>();
    for (byte[] source : sources) {
      JsonCursor.parse(source, cursor -> collectValues(cursor, "", paths, values));
    }
    values.removeIf(field.options()::isAboveIgnoreLimit);
    return values;
  }

  @CanIgnoreReturnValue
  private static List<String> collectValues(
      JsonCursor cursor, String path, Set<String> paths, List<String> values) {
    CurrentTask.pollPreemption();
    if (cursor.isArray()) {
      cursor.readArray(() -> collectValues(cursor, path, paths, values));
    } else if (cursor.isObject() && Iterables.any(paths, other -> other.startsWith(path))) {
      for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
        collectValues(cursor, ObjectMapping.joinPath(path, key), paths, values);
      }
    } else if (cursor.isObject()) {
      cursor.skipValue();
    } else if (!cursor.isNull() && paths.contains(path)) {
      values.add(cursor.readUncheckedString());
    }
    return values;
  }

  private TextAnalyzer selectAnalyzer(MoreLikeThis.Example example, FieldMapping field) {
    IndexAnalyzers analyzers = IndexAnalyzers.forSettings(schema.analysis());
    if (!(example instanceof MoreLikeThis.Text)) {
      return analyzers.getIndexAnalyzer(field);
    }
    if (query.analyzer() != null) {
      return analyzers.getAnalyzer(query.analyzer());
    }

    // As in OpenSearch, the first field decides even if it is unmapped or not indexed.
    for (String name : query.fields()) {
      FieldMapping first = schema.mapping().findField(name);
      if (first == null) {
        return analyzers.getDefaultSearchAnalyzer();
      }
      if (first.type().hasTerms()) {
        return analyzers.getSearchAnalyzer(first);
      }
    }
    return analyzers.getSearchAnalyzer(field);
  }

  private Multiset<String> addTerms(List<Token> tokens, Multiset<String> terms) {
    for (Token token : tokens) {
      // As in the index, an unpaired surrogate becomes U+FFFD.
      String term = new BytesRef(token.term()).utf8ToString();
      if (query.limits().acceptsWord(term) && terms.add(term, 1) == 0) {
        CurrentTask.reserveMemory(TERM_BYTES + term.length());
      }
    }
    return terms;
  }

  private static List<FieldMapping> resolveFields(MoreLikeThis query, Mapping mapping) {
    if (query.fields().isEmpty()) {
      return mapping.getVisibleFields().stream()
          .filter(
              field ->
                  field.type() == FieldType.TEXT
                      && field.isIndexed()
                      && mapping.getLevels().getLevel(field).equals(NestedLevels.ROOT))
          .toList();
    }
    List<FieldMapping> fields =
        query.fields().stream()
            .map(mapping::findField)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    for (FieldMapping field : fields) {
      if (!field.type().hasTerms() && query.failsOnUnsupportedField()) {
        throw ErrorType.INVALID_QUERY.createException(
            "[more_like_this] needs text or keyword fields, but [%s] is %s",
            field.name(), field.type());
      }
    }
    return fields.stream().filter(field -> field.type().hasTerms() && field.isIndexed()).toList();
  }
}
