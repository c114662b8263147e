package com.kavra.search.engine.analysis;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.AnalysisSettings;
import com.kavra.search.model.mapping.AnalysisSettings.Definition;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.Mapping;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the built-in analyzers and components that an older release lacks. */
public final class ComponentVersions {
  private static final Pattern VERSION_4_TYPE = Pattern.compile("icu_\\w+|kuromoji\\w*|ja_stop");

  private ComponentVersions() {}

  /** Throws a 400 if {@code schema} uses one that {@code version} lacks. */
  public static void checkSupported(IndexSchema schema, FeatureVersion version) {
    schema.analysis().checkSupportedBy(version);
    if (version.isAtLeast(FeatureVersion.V4)) {
      return;
    }
    AnalysisSettings settings = schema.analysis();
    Mapping mapping = schema.mapping();
    Stream<String> analyzerNames =
        Streams.stream(
                Iterables.concat(
                    mapping.getVisibleFields(), mapping.getOptions().listSampleFields()))
            .flatMap(
                field ->
                    Stream.of(
                        field.getAnalyzerName(),
                        field.getSearchAnalyzerName(),
                        Strings.nullToEmpty(field.options().getSearchQuoteAnalyzer())));
    checkTypes("analyzer", settings.analyzers(), analyzerNames, version);
    Map.of(
            "char_filter",
            settings.charFilters(),
            "tokenizer",
            settings.tokenizers(),
            "filter",
            settings.filters())
        .forEach(
            (kind, definitions) ->
                checkTypes(
                    kind,
                    definitions,
                    Stream.concat(
                            settings.analyzers().values().stream(),
                            settings.normalizers().values().stream())
                        .flatMap(chain -> chain.getValues(kind).stream()),
                    version));
  }

  private static void checkTypes(
      String kind,
      Map<String, Definition> definitions,
      Stream<String> usedNames,
      FeatureVersion version) {
    Stream.concat(
            usedNames.filter(name -> !definitions.containsKey(name)),
            definitions.values().stream().map(definition -> definition.getValue("type", "")))
        .filter(
            type ->
                VERSION_4_TYPE.matcher(type).matches()
                    || (kind.equals("analyzer") && type.equals("snowball")))
        .forEach(type -> version.checkSupports(FeatureVersion.V4, kind + " [" + type + "]"));
  }
}
