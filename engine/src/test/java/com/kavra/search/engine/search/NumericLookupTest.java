package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.match.ValueResolver;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.mapping.EncodedRange;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares numeric conditions with a model, before, while and after their index is built. */
class NumericLookupTest {
  private static final int DOCUMENT_COUNT = 8192;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<List<Long>> valuesByDocument = new ArrayList<>();

  @TempDir private Path directory;

  private SearchFixture fixture;

  enum ColumnKind {
    DENSE,
    SPARSE,
    MULTI_VALUED
  }

  private record Condition(String query, IntPredicate model) {}

  @BeforeEach
  void createFixture() throws IOException {
    fixture =
        new SearchFixture(
            directory,
            "{\"number\": {\"type\": \"long\"}, \"group\": {\"type\": \"keyword\"}}",
            "{}",
            DOCUMENT_COUNT / 2,
            2);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @EnumSource
  void matchesTheModelDuringUpdates(ColumnKind kind) {
    loadDocuments(kind);
    assertThat(hasIndex()).isFalse();
    int indexedSearchCount = 0;
    for (int round = 0; round < 400; round++) {
      for (int i = 0; i < 16; i++) {
        updateRandomDocument();
      }
      Condition condition = generateCondition();
      SearchFixture.Response response =
          search(
              "{'size': 10000, 'track_total_hits': true, '_source': false, 'query': %s%s}"
                  .formatted(condition.query, random.nextBoolean() ? "" : ", 'sort': 'number'"));
      assertThat(response.listIds().stream().mapToInt(Integer::parseInt).sorted().toArray())
          .as(condition.query)
          .isEqualTo(IntStream.range(0, DOCUMENT_COUNT).filter(condition.model).toArray());
      indexedSearchCount += hasIndex() ? 1 : 0;
    }
    assertThat(indexedSearchCount).isGreaterThan(200);
  }

  @Test
  void conjunctionKeepsTheLookupThatIsItsRarestClause() {
    loadDocuments(ColumnKind.DENSE);
    for (int i = 0; i < 100; i++) {
      search("{'query': {'term': {'number': %d}}}".formatted(i));
    }
    EngineSnapshot snapshot = fixture.createSnapshot();
    Leaf leaf = snapshot.getLeaves().getFirst();
    int maxDocument = leaf.getMaxDocument();
    Supplier<Matcher> lookup =
        () ->
            new ValueResolver(100)
                .matchRange(leaf, leaf.getColumn("number"), new EncodedRange(1234, 1234));
    Matcher half =
        SetMatcher.matchSet(
            DocumentSet.fromSortedArray(
                IntStream.range(0, maxDocument).toArray(), maxDocument / 2, maxDocument),
            maxDocument);

    for (Matcher other : List.of(half, lookup.get())) {
      assertThat(Conjunction.intersect(lookup.get(), other).getDensity())
          .isLessThanOrEqualTo(lookup.get().getDensity());
    }
    snapshot.release();
  }

  @Test
  void pageOfEqualScoresStartsTheListOfAllMatches() {
    loadDocuments(ColumnKind.DENSE);
    for (int i = 0; i < 100; i++) {
      fixture.deleteDocument(random.nextInt(DOCUMENT_COUNT));
      String body =
          "{'size': %d, 'query': {'range': {'number': {'gte': " + random.nextInt(100_000) + "}}}}";

      assertThat(search(body.formatted(3)).listIds())
          .isEqualTo(search(body.formatted(10_000)).listIds().subList(0, 3));
    }
  }

  @Test
  void buildsNoIndexForBroadConditionsOrBehindASelectiveClause() {
    loadDocuments(ColumnKind.DENSE);
    for (int i = 0; i < 100; i++) {
      search("{'query': {'range': {'number': {'gte': %d}}}}".formatted(i));
      search(
          "{'query': {'bool': {'filter': [{'term': {'group': 1}}, {'term': {'number': %d}}]}}}"
              .formatted(i));
    }
    assertThat(hasIndex()).isFalse();
  }

  @Test
  void estimatesIdsAsCheapAndFlagsAsScans() {
    List<Long> ids = random.longs(50, 0, 42_000_000).boxed().toList();

    assertThat(estimateCost("{'terms': {'number': %s}}".formatted(ids))).isLessThan(16_384);
    assertThat(estimateCost("{'term': {'number': 1234567}}")).isLessThan(16_384);
    assertThat(estimateCost("{'term': {'number': 0}}")).isGreaterThan(21_000_000);
  }

  private long estimateCost(String query) {
    String body = "{'track_total_hits': true, 'query': %s}".formatted(query).replace('\'', '"');
    return CompiledSearch.compile(
            SearchRequestParser.parse(body.getBytes(UTF_8)), new IndexId(1), fixture.getSchema(), 0)
        .estimateCost(new long[0], 42_000_000);
  }

  private void loadDocuments(ColumnKind kind) {
    String[] sources = new String[DOCUMENT_COUNT];
    for (int document = 0; document < DOCUMENT_COUNT; document++) {
      int valueCount =
          switch (kind) {
            case DENSE -> 1;
            case SPARSE -> random.nextInt(100) == 0 ? 1 : 0;
            case MULTI_VALUED -> random.nextInt(4);
          };
      List<Long> values = Stream.generate(this::generateValue).limit(valueCount).toList();
      if (kind == ColumnKind.MULTI_VALUED && document % 500 == 0) {
        values = List.of(Long.MIN_VALUE);
      }
      valuesByDocument.add(values);
      sources[document] =
          "{\"group\": \"%d\", \"number\": %s}"
              .formatted(document % 200, values.size() == 1 ? values.getFirst() : values);
    }
    fixture.addDocuments(sources);
    fixture.finishLoad();
  }

  private void updateRandomDocument() {
    int document = random.nextInt(DOCUMENT_COUNT);
    if (valuesByDocument.get(document).size() == 1) {
      long value = generateValue();
      valuesByDocument.set(document, List.of(value));
      fixture.updateDocument(document, "{\"number\": " + value + "}");
    }
  }

  private long generateValue() {
    return switch (random.nextInt(50)) {
      case 0 -> 7;
      case 1 -> Long.MAX_VALUE - random.nextInt(3);
      case 2, 3, 4 -> random.nextLong();
      default -> random.nextLong(-100_000, 100_000);
    };
  }

  private long pickValue() {
    List<Long> values = List.of();
    while (values.isEmpty()) {
      values = valuesByDocument.get(random.nextInt(DOCUMENT_COUNT));
    }
    return random.nextInt(100) == 0 ? Long.MIN_VALUE : values.getLast();
  }

  private Condition generateCondition() {
    Condition first = generateNumericCondition();
    int group = random.nextInt(200);
    Condition second =
        random.nextBoolean()
            ? generateNumericCondition()
            : new Condition(
                "{'term': {'group': %d}}".formatted(group), document -> document % 200 == group);
    return switch (random.nextInt(6)) {
      case 0 ->
          new Condition(
              "{'bool': {'filter': [%s, %s]}}".formatted(first.query, second.query),
              first.model.and(second.model));
      case 1 ->
          new Condition(
              "{'bool': {'should': [%s, %s]}}".formatted(first.query, second.query),
              first.model.or(second.model));
      case 2 ->
          new Condition(
              "{'bool': {'must_not': %s, 'must': %s}}".formatted(first.query, second.query),
              first.model.negate().and(second.model));
      default -> first;
    };
  }

  private Condition generateNumericCondition() {
    if (random.nextBoolean()) {
      List<Long> values = Stream.generate(this::pickValue).limit(1L << random.nextInt(7)).toList();
      return createCondition("{'terms': {'number': %s}}".formatted(values), values::contains);
    }
    long minimum = pickValue();
    long maximum = Math.max(minimum, minimum + random.nextLong(1L << random.nextInt(16)));
    return createCondition(
        "{'range': {'number': {'gte': %d, 'lte': %d}}}".formatted(minimum, maximum),
        value -> value >= minimum && value <= maximum);
  }

  private Condition createCondition(String query, Predicate<Long> isMatch) {
    return new Condition(
        query, document -> valuesByDocument.get(document).stream().anyMatch(isMatch));
  }

  private SearchFixture.Response search(String body) {
    return fixture.search(body.replace('\'', '"'));
  }

  private boolean hasIndex() {
    EngineSnapshot snapshot = fixture.createSnapshot();
    try {
      NumericColumn column = snapshot.getLeaves().getFirst().getColumn("number");
      return column != null && column.findLookupIndex() != null;
    } finally {
      snapshot.release();
    }
  }
}
