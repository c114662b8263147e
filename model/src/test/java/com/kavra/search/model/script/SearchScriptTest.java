package com.kavra.search.model.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingParser;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The interpreter specifies the results of vector programs. */
final class SearchScriptTest {
  private static final int DOCUMENT_COUNT = 40;
  private static final Mapping MAPPING =
      MappingParser.parse(
          Json.MAPPER.readTree(
              """
      {"properties": {"stock": {"type": "long"}, "price": {"type": "double"}, "brand": {"type": "keyword"},
        "active": {"type": "boolean"}, "created": {"type": "date"}, "title": {"type": "text"}}}"""));
  private static final Map<String, Object> PARAMS =
      Map.of("count", 3, "rate", 0.25, "field", "price", "boosts", Map.of("a", 2, "bb", 0.5));
  private static final Map<String, List<Object>> VALUES =
      Map.of(
          "stock",
          List.of(0L, 1L, -7L, 3_000_000_000L, Long.MIN_VALUE, 16_777_217L),
          "price",
          List.of(0.0, -0.0, 19.9, 1e300),
          "brand",
          List.of("a", "bb", "c"),
          "active",
          List.of(true, false),
          "created",
          List.of(Instant.ofEpochMilli(-1500), Instant.ofEpochMilli(1_700_000_000_001L)));

  /** The letters N, B and S stand for a number, a boolean and a statement. */
  private static final Map<String, List<String>> LEAF_FORMS =
      Map.of(
          "N",
              splitForms(
                  "0 # 2 # -3 # 2147483647 # 5L # 0.1f # 2.5 # _score # params.count # params.rate # x # y # z # doc.stock.size() # doc.stock.value # doc[params.field].value # doc.created.value.toEpochSecond() # (doc.price.empty ? 1 : doc.price[0]) # (params.boosts[doc.brand.value] ?: 1L)"),
          "B",
              splitForms(
                  "true # false # doc.stock.empty # doc.active.value # doc.brand.contains('a') # (_score > 9)"),
          "S", splitForms("x++; # z = y; # y -= 1;"));

  private static final Map<String, List<String>> INNER_FORMS =
      Map.of(
          "N",
              splitForms(
                  "(N + N) # (N - N) # (N * N) # (N / N) # (N % N) # (- N) # (B ? N : N) # (B ? N : N) # ((int) N) # ((long) N) # ((float) N) # ((long) N ^ 5) # Math.max(N, N) # Math.round(N) # Math.sqrt(N) # sigmoid(N, 2, N) # (x += N) # (z = N) # (z++) # [N, N][1]"),
          "B",
              splitForms(
                  "(N < N) # (N <= N) # (N > N) # (N >= N) # (N == N) # (N != N) # (B && B) # (B || B) # !B # (B == B)"),
          "S",
              splitForms(
                  "if (B) { S } # if (B) { S S } else { S } # if (B) { return N } # x *= N; # y = N; # z = N; # z += N;"));

  /** Document d has the value at d modulo one more than their number, or else none. */
  private record CyclicField(List<Object> values) implements ScriptField {
    @Override
    public List<Object> listValues(int document) {
      return values.stream().skip(document % (values.size() + 1)).limit(1).toList();
    }

    @Override
    public void gatherValues(int[] documents, int count, long[] valueCounts, long[] firstValues) {
      for (int i = 0; i < count; i++) {
        List<Object> own = listValues(documents[i]);
        valueCounts[i] = own.size();
        firstValues[i] =
            own.isEmpty()
                ? -1
                : switch (own.getFirst()) {
                  case String term -> values.indexOf(term);
                  case Boolean flag -> flag ? 1 : 0;
                  case Instant date -> date.toEpochMilli();
                  case Object number -> SimdArithmetic.encodeValue(number);
                };
      }
    }
  }

  @Test
  void generatedScriptsGiveTheResultsOfTheInterpreter() {
    Random random = new Random(Long.getLong("kavra.fuzz.seed", 1));
    int scriptCount = Integer.getInteger("kavra.fuzz.scripts", 3000);
    long computedCount = 0;
    for (int i = 0; i < scriptCount; i++) {
      computedCount +=
          countComputedDocuments(
              expandForm("int x = 1; double y = _score; def z = 2; S S return N", 3, random));
    }
    assertThat(computedCount).isGreaterThan((long) scriptCount * DOCUMENT_COUNT / 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_score * Math.log(2 + (doc['stock'].size() == 0 ? 0 : Math.abs(doc['stock'].value)))",
        "double boost = 1; if (doc['brand'].size() > 0 && doc['brand'].value == 'a') { boost *= params.count } return _score * boost",
        "doc['brand'].empty ? 1 : params.boosts.getOrDefault(doc['brand'].value, 1) * _score",
        "if (doc['created'].empty) { return 0 } else { return saturation(doc['created'].value.millis, 7) }",
        "doc.containsKey('unmapped') ? doc['unmapped'].value : 1"
      })
  void commonScriptsNeedNoInterpreter(String source) {
    assertThat(countComputedDocuments(source)).isEqualTo(DOCUMENT_COUNT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
      doc['brand'].value => no value for field [brand]
      doc['title'].size() => [title] is text
      doc['other'].value => [other] is not mapped
      def all = doc; 1 => [doc] can only be read
      doc['stock'] = 1 => [doc] can only be read
      doc['stock'].clear(); 1 => read-only
      doc['created'].value + 1 => got [ZonedDateTime]
      params.other => must return a number, got [null]
      ctx._source.stock => the predefined variables are [doc, _score, params]
      """)
  void invalidScriptGets400ThatNamesTheCause(String source, String expectedText) {
    assertThatThrownBy(
            () -> {
              SearchScript script = compileScript(source);
              script.interpretNumber(openFields(script), 3, 1);
            })
        .isInstanceOf(KavraException.class)
        .hasMessageContaining(expectedText);
  }

  @Test
  void changeOfParamsDoesNotReachTheNextDocument() {
    SearchScript script = compileScript("++params.count");
    assertThat(
            IntStream.range(0, 2)
                .mapToObj(document -> script.interpretNumber(List.of(), document, 0)))
        .containsExactly(4.0, 4.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          if (_score > 1) { return 5 } => 0
          if (_score > 1) { 5 } else if (_score < 1) { 6 } => 6
          int count = 5; => 0
          int count; count = 5 => 5
          params.boosts.empty ^ true ? 2 : 3 => 2
          """)
  void scriptWithoutAFinalValueGivesZero(String source, double expected) {
    assertThat(compileScript(source).interpretNumber(List.of(), 0, 0)).isEqualTo(expected);
    assertThat(countComputedDocuments(source)).isEqualTo(DOCUMENT_COUNT);
  }

  @Test
  void dateHasTheTextOfAZonedDateTime() {
    SearchScript script = compileScript("doc.created.value + '/' + doc.created.value.toInstant()");
    List<ScriptField> fields =
        List.of(new CyclicField(List.of(Instant.parse("2026-03-01T10:30:00Z"))));
    assertThat(script.interpretString(fields, 0, 0))
        .isEqualTo("2026-03-01T10:30Z/2026-03-01T10:30:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "params._source?.stock ?: 0",
        "params.containsKey('_source') ? 1 : 0",
        "def all = params; all.getOrDefault('_source', 0)"
      })
  void sourceInParamsIsRefused(String source) {
    assertThat(countComputedDocuments(source)).isZero();
    assertThatThrownBy(() -> compileScript(source).interpretNumber(List.of(), 0, 0))
        .hasMessageContaining("[params._source] is not supported");
  }

  /** Asserts that each result of the vector program is the interpreter's. */
  private static int countComputedDocuments(String source) {
    SearchScript script = compileScript(source);
    List<ScriptField> fields = openFields(script);
    int[] documents = IntStream.range(0, DOCUMENT_COUNT).toArray();
    float[] scores = Floats.toArray(Ints.asList(documents));
    double[] results = new double[DOCUMENT_COUNT];
    new SimdEvaluator(script, () -> {})
        .evaluateBatch(fields, documents, DOCUMENT_COUNT, scores, results);
    int[] computed =
        Arrays.stream(documents).filter(document -> !Double.isNaN(results[document])).toArray();
    for (int document : computed) {
      assertThat(Double.toString(results[document]))
          .as("%s for document %d", source, document)
          .isEqualTo(Double.toString(script.interpretNumber(fields, document, scores[document])));
    }
    return computed.length;
  }

  private static SearchScript compileScript(String source) {
    return new SearchScript(
        ScriptRequest.create(source, PARAMS), MAPPING, FeatureVersion.LATEST, () -> {});
  }

  private static List<ScriptField> openFields(SearchScript script) {
    return script.getFields().stream()
        .<ScriptField>map(field -> new CyclicField(VALUES.get(field.name())))
        .toList();
  }

  private static String expandForm(String form, int depth, Random random) {
    return Pattern.compile("\\b[NBS]\\b")
        .matcher(form)
        .replaceAll(
            match -> {
              List<String> forms =
                  (depth == 0 || random.nextInt(5) == 0 ? LEAF_FORMS : INNER_FORMS)
                      .get(match.group());
              return expandForm(forms.get(random.nextInt(forms.size())), depth - 1, random);
            });
  }

  private static List<String> splitForms(String forms) {
    return Splitter.on(" # ").splitToList(forms);
  }
}
