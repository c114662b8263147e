package com.kavra.search.acceptance.limits;

import static java.util.stream.Collectors.toCollection;

import com.google.common.base.CaseFormat;
import com.google.common.collect.Streams;
import com.google.common.reflect.ClassPath;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.search.SortKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.StringEntry;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenFilterFactory;

/**
 * Lists the types that a node knows. The parsers have no registry, so each name in the string
 * constants of their package is a candidate, and a node's error tells whether it is a type.
 */
record RegisteredTypes(RestClient client) {
  private static final Pattern NAME = Pattern.compile("\\b[a-z][a-z_]+\\b");

  /** Returns subjects such as {@code query match}. */
  Set<String> listSearchSubjects() {
    Set<String> names = listNames("model.search");
    return Streams.concat(
            selectTypes(
                "query",
                listNames("model.query"),
                "/data/_search",
                "{'query': {'%s': {}}}",
                "unknown or unsupported query"),
            selectTypes(
                "aggregation",
                names,
                "/data/_search",
                "{'aggs': {'a': {'%s': {}}}}",
                "unknown or unsupported aggregation|an aggregation type"),
            Stream.of(SortKey.class.getPermittedSubclasses())
                .map(type -> "sort " + type.getSimpleName()),
            Stream.of("suggester term", "suggester phrase"))
        .collect(toCollection(TreeSet::new));
  }

  /** Returns subjects such as {@code filter lowercase}. */
  Set<String> listAnalysisSubjects() {
    Set<String> names = listNames("engine.analysis");
    TokenFilterFactory.availableTokenFilters()
        .forEach(name -> names.add(CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, name)));
    return Stream.of("analyzer", "tokenizer", "filter", "char_filter")
        .flatMap(
            kind ->
                selectTypes(
                    kind,
                    names,
                    "/_analyze",
                    "{'text': 'a', '" + kind + "': '%s'}",
                    "unsupported type|neither built in|hunspell"))
        .collect(toCollection(TreeSet::new));
  }

  private Stream<String> selectTypes(
      String kind, Set<String> names, String path, String template, String unknownPattern) {
    Pattern unknown = Pattern.compile(unknownPattern);
    return names.parallelStream()
        .filter(
            name ->
                !unknown
                    .matcher(client.post(path, template.replace('\'', '"').formatted(name)).body())
                    .find())
        .map(name -> kind + " " + name);
  }

  private static Set<String> listNames(String packageName) {
    try {
      Set<String> names = new TreeSet<>();
      for (ClassPath.ClassInfo type :
          ClassPath.from(ClassLoader.getSystemClassLoader()).getAllClasses()) {
        if (type.getPackageName().equals("com.kavra.search." + packageName)) {
          Streams.stream(ClassFile.of().parse(type.asByteSource().read()).constantPool())
              .flatMap(
                  entry ->
                      entry instanceof StringEntry text
                          ? Stream.of(text.stringValue())
                          : Stream.empty())
              .filter(text -> !text.contains(" "))
              .flatMap(text -> NAME.matcher(text).results().map(MatchResult::group))
              .forEach(names::add);
        }
      }
      return names;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
