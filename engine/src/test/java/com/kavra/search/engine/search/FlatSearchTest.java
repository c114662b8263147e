package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.naive.NaiveDocument;
import com.kavra.search.engine.search.naive.NaiveSearch;
import com.kavra.search.engine.search.result.QueryResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.ResultMerger;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.engine.storage.EngineHarness;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Compares the flat executor with the general one and with {@link NaiveSearch}, over random writes,
 * merges, moves and restarts, with partition filters, thresholds, and missing or multiple values.
 */
class FlatSearchTest {
  private static final int PARTITION_COUNT = 4;
  private static final int VOCABULARY_SIZE = 2_000;
  private static final IndexId INDEX_ID = new IndexId(1);

  /** The positions of {@code note} have gaps, and {@code story} is too long to have rows. */
  private static final IndexSchema SCHEMA =
      EngineHarness.parseSchema(
          """
          {"properties": {"title": {"type": "text"}, "body": {"type": "text"},
           "note": {"type": "text"}, "story": {"type": "text"},
           "brand": {"type": "keyword", "update_in_place": true},
           "tags": {"type": "keyword"}, "seller": {"type": "keyword"},
            "price": {"type": "double"},
           "stock": {"type": "integer"}, "sizes": {"type": "long"}}}""");

  /** Each $ is a word, each # two to five words, and each @ two or three words of a title. */
  private static final List<String> QUERIES =
      """
      {"match": {"title": "$"}}
      {"match": {"title": "#"}}
      {"match": {"title": "@ $"}}
      {"match": {"title": {"query": "$ $", "operator": "and"}}}
      {"match": {"title": {"query": "@", "operator": "and"}}}
      {"match": {"title": {"query": "# $", "minimum_should_match": 2}}}
      {"match_phrase": {"title": "$ $"}}
      {"match_phrase": {"title": "@"}}
      {"match_phrase": {"note": "$ $"}}
      {"match": {"note": "#"}}
      {"multi_match": {"query": "#", "fields": ["title", "body^1.5"]}}
      {"multi_match": {"query": "$ $", "fields": ["title^3", "body"], "operator": "and"}}
      {"multi_match": {"query": "$ $", "fields": ["body", "title"], "type": "phrase"}}
      {"multi_match": {"query": "$", "fields": ["title^3", "story"]}}
      {"multi_match": {"query": "$ $", "fields": ["story^2", "title"]}}
      {"function_score": {"query": {"match": {"title": "#"}}, "field_value_factor": {"field": "price", "modifier": "log1p"}}}
      {"function_score": {"query": {"multi_match": {"query": "$", "fields": ["title^2", "body", "story"]}}, "field_value_factor": {"field": "price", "modifier": "sqrt"}}}
      {"function_score": {"query": {"match_phrase": {"title": "$ $"}}, "boost_mode": "sum", "functions": [{"field_value_factor": {"field": "stock", "modifier": "square", "missing": 500}}, {"filter": {"term": {"tags": "$"}}, "weight": 3}]}}
      {"bool": {"should": [{"term": {"title": {"value": "$", "boost": 9}}}, {"term": {"title": "$"}}, {"term": {"title": {"value": "$", "boost": 0}}}]}}
      """
          .lines()
          .toList();

  private static final List<String> FILTERS =
      """
      {"term": {"brand": "$"}}
      {"term": {"tags": "$"}}
      {"term": {"seller": "$"}}
      {"term": {"seller": "absent"}}
      {"term": {"body": "$"}}
      {"range": {"price": {"gte": 30, "lte": 700}}}
      {"range": {"price": {"lt": 990}}}
      {"range": {"stock": {"gte": 1}}}
      {"range": {"sizes": {"gt": 40}}}
      {"exists": {"field": "body"}}
      {"bool": {"must_not": {"term": {"tags": "$"}}}}
      """
          .lines()
          .toList();

  private static final List<String> SORTS =
      """
      "_score"
      "_score"
      "_score"
      "_score", {"stock": "desc"}
      "price"
      {"price": "desc"}
      {"stock": "desc"}
      {"stock": {"missing": "_first"}}
      {"stock": {"order": "asc", "missing": 3}}, "price", "_doc"
      {"sizes": "desc"}
      """
          .lines()
          .toList();

  @TempDir private Path directory;

  private final Map<String, NaiveDocument> documents = new LinkedHashMap<>();
  private final Queue<Runnable> backgroundBuilds = new ArrayDeque<>();
  private final SearchCache flatCache = new SearchCache(1L << 29, backgroundBuilds::add);
  private final LeafSearcher flat = new LeafSearcher(flatCache);
  private final LeafSearcher general = LeafSearcher.createGeneral(new SearchCache(1L << 26));
  private final List<String> titles = new ArrayList<>();
  private SplittableRandom random;
  private int idCount;

  /** Sets how the searches of one scenario are checked. */
  private record Check(EngineSnapshot snapshot, @Nullable NaiveSearch model, String origin) {}

  @ParameterizedTest
  @CsvSource({"1, 300, 40", "2, 2000, 700"})
  void smallLeavesAnswerLikeTheNaiveModel(long seed, int idCount, int chunkDocumentCount)
      throws IOException {
    runScenario(seed, idCount, chunkDocumentCount, /* searchesPerRound= */ 120);
  }

  /** The largest segment has co-occurrence indexes, and more terms than the rows can number. */
  @Test
  void largeLeavesAnswerLikeTheGeneralExecutor() throws IOException {
    runScenario(3, 40_000, 8192, /* searchesPerRound= */ 700);
  }

  /** The set of "dense" costs more to read than the rows of the three documents with "rare". */
  @Test
  void termWhoseSetIsSkippedIsStillRequired() throws IOException {
    try (SearchFixture fixture =
        SearchFixture.createWithCooccurrences(
            directory, "{\"title\": {\"type\": \"text\"}, \"price\": {\"type\": \"long\"}}")) {
      String[] sources = new String[17_000];
      for (int number = 0; number < sources.length; number++) {
        String title =
            number >= 6000
                ? "rare dense"
                : "lead" + (number % 10 == 0 ? " dense" : " x") + (number < 3 ? " rare" : " y");
        sources[number] = "{\"title\": \"%s\", \"price\": %d}".formatted(title, number);
      }
      fixture.addDocuments(sources);
      fixture.finishLoad();
      String query =
          "{\"match\": {\"title\": {\"query\": \"lead rare dense\", \"operator\": \"and\"}}}";
      // The first searches build the forward index.
      for (int repeat = 0; repeat < 10; repeat++) {
        for (String sort : List.of("_score", "price")) {
          SearchFixture.Response response =
              fixture.search("{\"query\": %s, \"sort\": [\"%s\"]}".formatted(query, sort));
          assertThat(response.listIds()).containsExactly("0");
          assertThat(response.totalHits()).isEqualTo(new TotalHits(1, true));
        }
      }
    }
  }

  /**
   * Titles have "lead" up to nine times, which no class bounds, and the other words up to three
   * times. Searches recur, so that the runs without a bound get measured.
   */
  @Test
  void repeatedWordsScoreLikeInTheGeneralExecutor() throws IOException {
    random = new SplittableRandom(4);
    try (SearchFixture fixture =
        SearchFixture.createWithCooccurrences(
            directory, "{\"title\": {\"type\": \"text\"}, \"price\": {\"type\": \"long\"}}")) {
      String[] sources = new String[17_000];
      for (int number = 0; number < sources.length; number++) {
        String title =
            "lead ".repeat(number % 3 == 0 ? pick(List.of(1, 1, 1, 2, 4, 5, 9)) : 0)
                + "first ".repeat(pick(List.of(0, 1, 1, 2, 2, 3)))
                + "second ".repeat(pick(List.of(0, 1, 1, 1, 2)))
                + "filler ".repeat(1 + random.nextInt(random.nextInt(9) == 0 ? 50 : 6));
        sources[number] =
            "{\"title\": \"%s\", \"price\": %d}".formatted(title, random.nextInt(1000));
      }
      fixture.addDocuments(sources);
      fixture.finishLoad();
      for (int i = 0; i < 300; i++) {
        int minPrice = random.nextInt(1000);
        String json =
"""
{"size": %d, "query": {"bool": {"must": {"match": {"title": {"query": "%s", "operator": "%s"}}},
  "filter": {"range": {"price": {"gte": %d, "lte": %d}}}}}}"""
                .formatted(
                    pick(List.of(3, 30)),
                    pick(List.of("lead", "lead first", "lead first second", "second first")),
                    pick(List.of("and", "or")),
                    minPrice,
                    minPrice + pick(List.of(4, 40, 1000)));
        checkHits(json, fixture);
      }
    }
    assertThat(flat.getCounters().generalLeaves().sum()).isLessThan(10);
  }

  /**
   * Most of these titles exceed the length codes of a signature, and the rows that it filters. Each
   * "lead" is too rare for the co-occurrence index, so its lead is built from the signatures.
   */
  @Test
  void longTitlesScoreLikeInTheGeneralExecutor() throws IOException {
    random = new SplittableRandom(6);
    try (SearchFixture fixture =
        SearchFixture.createWithCooccurrences(directory, "{\"title\": {\"type\": \"text\"}}")) {
      String[] sources = new String[17_000];
      for (int number = 0; number < sources.length; number++) {
        String title =
            number % 20 > 0
                ? "filler"
                : "lead%d ".formatted(number / 20 % 15)
                    + "second ".repeat(random.nextInt(10) == 0 ? 25 : random.nextInt(3))
                    + "filler ".repeat(random.nextInt(random.nextBoolean() ? 80 : 130, 400));
        sources[number] = "{\"title\": \"%s\"}".formatted(title);
      }
      fixture.addDocuments(sources);
      fixture.finishLoad();
      for (int i = 0; i < 300; i++) {
        checkHits(
            "{\"size\": %d, \"query\": {\"match\": {\"title\": {\"query\": \"%s\", \"operator\": \"%s\"}}}}"
                .formatted(
                    pick(List.of(1, 3, 10)),
                    "lead" + random.nextInt(15) + pick(List.of("", " second")),
                    pick(List.of("and", "or"))),
            fixture);
      }
    }
    assertThat(flat.getCounters().generalLeaves().sum()).isLessThan(10);
  }

  /** The titles have 85,000 distinct words, so that a fifth of them have no id in the rows. */
  @Test
  void phraseStartsWithAWordWithoutAnId() throws IOException {
    try (SearchFixture fixture =
        SearchFixture.createWithCooccurrences(directory, "{\"title\": {\"type\": \"text\"}}")) {
      String[] sources = new String[17_000];
      for (int number = 0; number < sources.length; number++) {
        sources[number] =
            "{\"title\": \"w%1$d common w%1$da w%1$db w%1$dc w%1$dd\"}".formatted(number);
      }
      fixture.addDocuments(sources);
      fixture.finishLoad();
      for (int number = 0; number < sources.length; number += 170) {
        checkHits(
            "{\"query\": {\"match_phrase\": {\"title\": \"w%d common\"}}}".formatted(number),
            fixture);
      }
    }
    assertThat(flat.getCounters().generalLeaves().sum()).isLessThan(20);
  }

  /** After a few sorts of some words, the first sort of another word finds its sorted lead. */
  @Test
  void backgroundBuildSortsWordsThatWereNotSearched() throws IOException {
    random = new SplittableRandom(5);
    try (SearchFixture fixture =
        SearchFixture.createWithCooccurrences(
            directory, "{\"title\": {\"type\": \"text\"}, \"price\": {\"type\": \"long\"}}")) {
      String[] sources = new String[17_000];
      for (int number = 0; number < sources.length; number++) {
        String title = "small%d large%d".formatted(number % 50, number % 2);
        sources[number] =
            "{\"title\": \"%s\", \"price\": %d}".formatted(title, random.nextInt(1000));
      }
      fixture.addDocuments(sources);
      fixture.finishLoad();
      for (int word = 0; word < 50; word++) {
        checkSortOfWord("small" + word, fixture);
      }
      assertThat(flatCache.hasBackgroundBuilds()).isTrue();
      while (!backgroundBuilds.isEmpty()) {
        backgroundBuilds.remove().run();
      }
      flat.getCounters().generalLeaves().reset();

      checkSortOfWord("large1", fixture);

      assertThat(flat.getCounters().generalLeaves().sum()).isZero();
    }
  }

  private void checkSortOfWord(String word, SearchFixture fixture) {
    checkHits(
        "{\"query\": {\"match\": {\"title\": \"%s\"}}, \"sort\": [\"price\"]}".formatted(word),
        fixture);
  }

  private void checkHits(String json, SearchFixture fixture) {
    CompiledSearch search =
        CompiledSearch.compile(
            SearchRequestParser.parse(json.getBytes(UTF_8)), INDEX_ID, fixture.getSchema(), 0);
    SearchScope scope = new SearchScope(SearchScope.ALL_PARTITIONS, -1, true);
    EngineSnapshot snapshot = fixture.createSnapshot();
    long[] statistics = countStatistics(search, snapshot);
    List<RankedHit> expected =
        general.startSearch(search, statistics, snapshot, scope).runToCompletion().hits();
    assertThat(flat.startSearch(search, statistics, snapshot, scope).runToCompletion().hits())
        .as(json)
        .isEqualTo(expected);
    if (!expected.isEmpty()) {
      // With a threshold, the score bounds also prune the first batch.
      SearchScope limited =
          new SearchScope(
              SearchScope.ALL_PARTITIONS, -1, false, Integer.MAX_VALUE, expected.getLast());
      assertThat(flat.startSearch(search, statistics, snapshot, limited).runToCompletion().hits())
          .as("%s with a threshold", json)
          .isEqualTo(expected);
    }
    snapshot.release();
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("com.kavra.search.engine.search.SearchPropertyTest#listLongSeeds")
  void executorsAgreeOnManySeeds(long seed) throws IOException {
    int count = seed % 4 == 0 ? 60_000 : 100 << (seed % 7);
    runScenario(seed, count, count / (int) (3 + seed % 5), count > 10_000 ? 1500 : 100);
  }

  private void runScenario(long seed, int newIdCount, int chunkDocumentCount, int searchesPerRound)
      throws IOException {
    random = new SplittableRandom(seed);
    idCount = newIdCount;
    EngineSettings settings =
        new EngineSettings(
            chunkDocumentCount, 1 << 26, Duration.ZERO, 1 << 30, 64, 2, 0.3, 1000, 1 << 30);
    try (EngineHarness harness = new EngineHarness(directory, settings)) {
      harness.setSchema(SCHEMA);
      for (int number = 0; number < idCount; number++) {
        applyWrite(harness, number);
      }
      finishLoad(harness);
      for (int round = 0; round < 5; round++) {
        switch (round) {
          case 2 -> harness.reopen(harness.writeCheckpoint());
          case 3 -> harness.attach(harness.export(new PartitionId(0, 1)));
          default -> harness.runAllTasks();
        }
        runRound(harness, searchesPerRound, "seed " + seed + ", round " + round);
        // More updates than a column's log retains.
        applyWrites(harness, idCount / 4);
      }
    }
    while (!backgroundBuilds.isEmpty()) {
      backgroundBuilds.remove().run();
    }
    assertThat(flatCache.hasBackgroundBuilds()).isFalse();
    ExecutorCounters counters = flat.getCounters();
    assertThat(counters.flatLeaves().sum()).isGreaterThan(2 * counters.generalLeaves().sum());
    assertThat(general.getCounters().flatLeaves().sum()).isZero();
  }

  private static void finishLoad(EngineHarness harness) {
    harness.runAllTasks();
    long nowNanos = System.nanoTime();
    harness.getEngine().runPeriodicChecks(nowNanos - Duration.ofMinutes(1).toNanos());
    harness.getEngine().runPeriodicChecks(nowNanos);
    harness.runAllTasks();
  }

  /** Writes go on beside each snapshot, which must not see them. */
  private void runRound(EngineHarness harness, int searchCount, String origin) {
    for (int done = 0; done < searchCount; done += 20) {
      EngineSnapshot snapshot = harness.getEngine().createSnapshot();
      NaiveSearch model =
          idCount > 10_000 ? null : new NaiveSearch(SCHEMA.mapping(), documents.values());
      for (int i = 0; i < 20; i++) {
        applyWrites(harness, i % 2 == 0 ? 0 : idCount > 10_000 ? 6 : 1);
        checkPages(generateRequest(), new Check(snapshot, model, origin));
        // Searches run before, during and after each build, and some builds outlast their leaf.
        if (!backgroundBuilds.isEmpty() && random.nextInt(20) == 0) {
          backgroundBuilds.remove().run();
        }
      }
      snapshot.release();
    }
  }

  private void applyWrites(EngineHarness harness, int writeCount) {
    for (int i = 0; i < writeCount; i++) {
      applyWrite(harness, random.nextInt(idCount));
    }
  }

  private void applyWrite(EngineHarness harness, int number) {
    String id = "id-" + number;
    PartitionId partition = new PartitionId(0, number % PARTITION_COUNT);
    NaiveDocument existing = documents.get(id);
    int choice = random.nextInt(12);
    WriteOperation operation;
    if (existing == null || choice == 0) {
      ObjectNode source = generateSource();
      operation = EngineHarness.createIndex(id, source.toString());
      documents.put(id, new NaiveDocument(id, partition, source));
    } else if (choice == 1) {
      operation = EngineHarness.createDelete(id);
      documents.remove(id);
    } else {
      // Extreme values move a document into the sorted prefixes.
      ObjectNode patch =
          choice < 8
              ? Json.MAPPER
                  .createObjectNode()
                  .put("price", pick(List.of(0, 25, 995)) + drawPrice(9))
              : Json.MAPPER.createObjectNode().put("stock", random.nextInt(-2, 220));
      switch (random.nextInt(16)) {
        case 0 -> patch.put("brand", drawWord());
        case 1 -> patch.putNull("stock");
        default -> {}
      }
      operation = EngineHarness.createUpdate(SCHEMA, id, patch.toString());
      ObjectNode source = ((ObjectNode) existing.getSource().deepCopy()).setAll(patch);
      documents.put(id, new NaiveDocument(id, partition, source));
    }
    assertThat(harness.apply(partition, operation, 1)).isInstanceOf(OperationOutcome.Success.class);
  }

  /** Some titles are missing, empty or long, repeat a word often, or have words of their own. */
  private ObjectNode generateSource() {
    ObjectNode source = Json.MAPPER.createObjectNode().put("price", drawPrice(1000));
    List<String> words = new ArrayList<>();
    for (int i = random.nextInt(random.nextInt(50) == 0 ? 90 : 10); i > 0; i--) {
      words.add(drawWord());
    }
    words.addAll(Collections.nCopies(random.nextInt(15) == 0 ? random.nextInt(14) : 0, drawWord()));
    for (int i = random.nextInt(7); i > 0; i--) {
      words.add(random.nextInt(words.size() + 1), "r" + random.nextInt(4 * idCount));
    }
    if (random.nextInt(20) > 0) {
      source.put("title", String.join(" ", words));
    }
    if (!words.isEmpty()) {
      titles.add(String.join(" ", words));
    }
    if (random.nextInt(10) > 0) {
      source.put("body", drawText(6)).put("stock", random.nextInt(200)).put("brand", drawWord());
      source.put("seller", drawWord(60));
    }
    ArrayNode notes = source.putArray("note").add(drawText(3));
    if (random.nextInt(30) == 0) {
      notes.add(drawText(2));
    }
    source.put("story", "filler ".repeat(50) + drawText(2));
    source.putArray("tags").add(drawWord()).add(drawWord());
    source.putArray("sizes").add(random.nextInt(50)).add(random.nextInt(45));
    return source;
  }

  private ObjectNode generateRequest() {
    String template =
        "{\"size\": %d, \"track_total_hits\": %s, \"sort\": [%s], \"query\": {\"bool\": {\"must\": %s, \"filter\": [%s]}}%s}"
            .formatted(
                pick(List.of(0, 1, 3, 5, 10, 40)),
                pick(List.of("false", "false", "30", "700", "true")),
                pick(SORTS),
                pick(QUERIES),
                Stream.generate(() -> pick(FILTERS)).limit(random.nextInt(3)).collect(joining(",")),
                random.nextInt(10) == 0 ? ", \"post_filter\": " + pick(FILTERS) : "");
    String json =
        Pattern.compile("[$#@]")
            .matcher(template)
            .replaceAll(
                match ->
                    switch (match.group()) {
                      case "$" -> drawWord(random.nextInt(4) == 0 ? VOCABULARY_SIZE : 60);
                      case "#" -> drawText(random.nextInt(2, 6));
                      default -> drawExcerpt();
                    });
    return (ObjectNode) Json.MAPPER.readTree(json);
  }

  /** Checks a request, and sometimes the page after one of its hits. */
  private void checkPages(ObjectNode body, Check check) {
    List<RankedHit> hits = checkSearch(body, check);
    if (!hits.isEmpty() && random.nextInt(4) == 0) {
      ArrayNode after = body.putArray("search_after");
      for (SortValue value : pick(hits).sortValues()) {
        if (value instanceof SortValue.OfLong(long number)) {
          after.add(number);
        } else {
          after.add(value.toDouble());
        }
      }
      if (!after.isEmpty()) {
        checkSearch(body, check);
      }
    }
  }

  private List<RankedHit> checkSearch(ObjectNode body, Check check) {
    String description = check.origin + ": " + body;
    SearchRequest request = SearchRequestParser.parse(body.toString().getBytes(UTF_8));
    CompiledSearch search = CompiledSearch.compile(request, INDEX_ID, SCHEMA, 0);
    int skippedSlot = random.nextInt(4) == 0 ? random.nextInt(PARTITION_COUNT) : -1;
    Predicate<PartitionId> partitions =
        skippedSlot < 0 ? SearchScope.ALL_PARTITIONS : partition -> partition.slot() != skippedSlot;
    long[] statistics = countStatistics(search, check.snapshot);
    SearchScope scope = new SearchScope(partitions, request.trackTotalHitsUpTo(), true);
    QueryResult expected =
        general.startSearch(search, statistics, check.snapshot, scope).runToCompletion();
    QueryResult actual = runInSlices(flat.startSearch(search, statistics, check.snapshot, scope));
    ResultMerger merger = new ResultMerger(request);
    assertThat(actual.hits()).as(description).isEqualTo(expected.hits());
    assertThat(merger.getTotalHits(actual))
        .as(description)
        .isEqualTo(merger.getTotalHits(expected));
    if (check.model != null) {
      NaiveSearch.Response naive = check.model.search(request, partitions);
      assertThat(merger.getTotalHits(actual)).as(description).isEqualTo(naive.totalHits());
      assertThat(actual.hits().stream().map(hit -> hit.tieKey() + " " + hit.score()))
          .as(description)
          .isEqualTo(
              naive.hits().stream()
                  .map(hit -> DocumentIds.computeHash(hit.id()) + " " + hit.score())
                  .toList());
    }
    checkShareOfCount(search, statistics, check.snapshot, partitions, expected, description);
    if (!expected.hits().isEmpty()) {
      int rank = random.nextInt(expected.hits().size());
      SearchScope limited =
          new SearchScope(partitions, -1, false, Integer.MAX_VALUE, expected.hits().get(rank));
      assertThat(runInSlices(flat.startSearch(search, statistics, check.snapshot, limited)).hits())
          .as("%s up to rank %s", description, rank)
          .startsWith(expected.hits().subList(0, rank + 1).toArray(RankedHit[]::new));
    }
    return expected.hits();
  }

  /** As one of ten shards, a count may stop early, but only beyond its even share. */
  private void checkShareOfCount(
      CompiledSearch search,
      long[] statistics,
      EngineSnapshot snapshot,
      Predicate<PartitionId> partitions,
      QueryResult whole,
      String description) {
    int requestLimit = search.getRequest().trackTotalHitsUpTo();
    if (requestLimit == SearchRequest.TRACK_NO_HITS
        || requestLimit == SearchRequest.TRACK_ALL_HITS) {
      return;
    }
    int countLimit = ShardLimits.computeCountLimit(requestLimit, /* share= */ 0.1);
    SearchScope scope = new SearchScope(partitions, countLimit, /* isOnlyResult= */ false);
    QueryResult share = runInSlices(flat.startSearch(search, statistics, snapshot, scope));
    if (whole.isHitCountExact()) {
      assertThat(share.hitCount()).as(description).isLessThanOrEqualTo(whole.hitCount());
    }
    if (share.isHitCountExact()) {
      assertThat(share.hitCount()).as(description).isGreaterThanOrEqualTo(whole.hitCount());
    } else {
      assertThat(share.hitCount()).as(description).isGreaterThan(requestLimit / 10);
    }
  }

  private long[] countStatistics(CompiledSearch search, EngineSnapshot snapshot) {
    return general
        .startStatistics(search.getStatisticsKeys(), snapshot, SearchScope.ALL_PARTITIONS)
        .runToCompletion()
        .getValues(search.getStatisticsKeys());
  }

  private static QueryResult runInSlices(ResumableTask<QueryResult> task) {
    boolean isFinished = false;
    while (!isFinished) {
      isFinished = task.run(() -> true);
    }
    return task.getResult();
  }

  private String drawExcerpt() {
    List<String> words = List.of(pick(titles).split(" ", -1));
    int start = random.nextInt(words.size());
    return String.join(
        " ", words.subList(start, Math.min(words.size(), start + random.nextInt(2, 4))));
  }

  private String drawText(int wordCount) {
    return Stream.generate(this::drawWord).limit(wordCount).collect(joining(" "));
  }

  private String drawWord() {
    return drawWord(VOCABULARY_SIZE);
  }

  private String drawWord(int vocabularySize) {
    return "w" + ((int) (3 * Math.pow(vocabularySize / 3.0, random.nextDouble())) - 3);
  }

  private double drawPrice(int limit) {
    return random.nextInt(4 * limit) / 4.0;
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
