package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Maps;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.io.DamagedFileException;
import com.kavra.search.engine.search.VectorFixture.Item;
import com.kavra.search.engine.search.VectorFixture.Part;
import com.kavra.search.engine.search.naive.NaiveNeighbors;
import com.kavra.search.engine.storage.EngineHarness;
import com.kavra.search.model.ModelIds;
import com.kavra.search.model.query.KnnClause;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.model.vector.SpaceType;
import com.kavra.search.model.vector.VectorSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@code knn} query in one engine, against {@link NaiveNeighbors}. */
final class NeighborSearchTest {
  private record Filter(String json, Predicate<Item> itemTest, Predicate<Part> partTest) {}

  private static final List<Filter> FILTERS =
      List.of(
          new Filter("{'match_all':{}}", _ -> true, _ -> true),
          new Filter("{'range':{'price':{'lt':60}}}", item -> item.price() < 60, _ -> true),
          new Filter("{'range':{'price':{'lt':2}}}", item -> item.price() < 2, _ -> true),
          new Filter(
              "{'terms':{'tag':['t1','t2','t3','t4','t5']}}",
              item -> item.tag().matches("t[1-5]"),
              _ -> true),
          new Filter(
              "{'bool':{'must_not':{'wildcard':{'tag':'*7'}}}}",
              item -> !item.tag().equals("t7"),
              _ -> true),
          new Filter(
              "{'nested':{'path':'parts','query':{'range':{'parts.size':{'gt':2}}}}}",
              item -> item.parts().stream().anyMatch(part -> part.size() > 2),
              _ -> true));

  private static final Filter ELEMENT_FILTER =
      new Filter(
          "{'bool':{'filter':[{'range':{'parts.size':{'lt':6}}},{'range':{'price':{'gte':10}}}]}}",
          item -> item.price() >= 10,
          part -> part.size() < 6);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"COSINESIMIL, 96, 1", "L2, 130, 2", "INNERPRODUCT, 65, 3", "L2, 3, 4"})
  void neighborsAreAFunctionOfTheDocumentsAndTheCodebook(SpaceType type, int dimension, long seed)
      throws IOException {
    try (VectorFixture fixture =
        new VectorFixture(directory, new VectorSpace(dimension, type), seed)) {
      EngineHarness harness = fixture.harness;
      List<IORunnable> changes =
          List.of(
              () -> fixture.applyWrites(1500),
              harness::runAllTasks,
              fixture::replaceCodebook,
              harness::runAllTasks,
              () -> fixture.applyWrites(1000),
              () -> harness.reopen(harness.writeCheckpoint()),
              harness::runAllTasks,
              () -> harness.attach(harness.export(VectorFixture.PARTITIONS.getFirst())),
              fixture::replaceCodebook,
              () -> fixture.applyWrites(300),
              harness::runAllTasks);
      for (IORunnable change : changes) {
        change.run();
        checkNeighbors(fixture, "vector", FILTERS.getFirst());
        checkNeighbors(fixture, "vector", FILTERS.get(fixture.random.nextInt(1, FILTERS.size())));
        checkNeighbors(
            fixture,
            "parts.vector",
            fixture.random.nextBoolean()
                ? ELEMENT_FILTER
                : FILTERS.get(fixture.random.nextInt(FILTERS.size())));
      }
      FILTERS.forEach(filter -> checkNeighbors(fixture, "vector", filter));
      checkSources(fixture);
      Boolean hasCells =
          fixture.readSnapshot(
              snapshot -> snapshot.hasCells(fixture.getField("vector"), fixture.getCodebook()));
      assertThat(hasCells).isTrue();
      try (Stream<Path> files = Files.list(harness.getWorkingDirectory())) {
        assertThat(files.map(Path::toString).filter(name -> name.contains(".cells")))
            .isNotEmpty()
            .allMatch(name -> name.endsWith(ModelIds.formatId(fixture.getCodebook().getId())));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "COSINESIMIL, 384, 0.002",
    "L2, 200, 0.004",
    "INNERPRODUCT, 768, 0.008",
    "L2, 2, 1e-6",
    "COSINESIMIL, 64, 1e-6",
    "INNERPRODUCT, 1, 1e-6"
  })
  void scoresAreThoseOfOpenSearch(SpaceType type, int dimension, double tolerance)
      throws IOException {
    try (VectorFixture fixture =
        new VectorFixture(directory, new VectorSpace(dimension, type), 1)) {
      fixture.applyWrites(200);
      float[] vector = fixture.generateVector();
      Map<String, Float> scores =
          search(
              fixture,
              "{'knn':{'vector':{'vector':%s,'k':70}}}".formatted(Arrays.toString(vector)));
      assertThat(scores).hasSize(70);
      scores.forEach(
          (id, score) ->
              assertThat((double) score)
                  .isCloseTo(
                      NaiveNeighbors.computeScore(type, vector, fixture.items.get(id).vector()),
                      within(tolerance)));

      float minScore = List.copyOf(scores.values()).get(20);
      assertThat(
              search(
                  fixture,
                  "{'knn':{'vector':{'vector':%s,'min_score':%s}}}"
                      .formatted(Arrays.toString(vector), minScore)))
          .containsAllEntriesOf(Maps.filterValues(scores, score -> score >= minScore))
          .allSatisfy((_, score) -> assertThat(score).isGreaterThanOrEqualTo(minScore));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"COSINESIMIL", "L2"})
  void everyVectorFindsItselfAndTheRecallIsHigh(SpaceType type) throws IOException {
    try (VectorFixture fixture = new VectorFixture(directory, new VectorSpace(128, type), 1)) {
      fixture.replaceCodebook();
      fixture.applyWrites(2000);
      fixture.harness.runAllTasks();
      for (Item item : Maps.filterValues(fixture.items, each -> each.vector() != null).values()) {
        KnnClause clause = createClause("vector", item.vector(), 1, FILTERS.getFirst());
        assertThat(
                fixture
                    .items
                    .get(fixture.findNeighbors(clause, SearchScope.ALL_PARTITIONS).getFirst().id())
                    .vector())
            .isEqualTo(item.vector());
      }
      int foundCount = 0;
      for (int i = 0; i < 50; i++) {
        float[] vector = fixture.generateVector();
        double[] scores =
            fixture.items.values().stream()
                .filter(item -> item.vector() != null)
                .mapToDouble(item -> -NaiveNeighbors.computeScore(type, vector, item.vector()))
                .sorted()
                .toArray();
        for (Neighbor neighbor :
            fixture.findNeighbors(
                createClause("vector", vector, 10, FILTERS.getFirst()),
                SearchScope.ALL_PARTITIONS)) {
          foundCount +=
              -NaiveNeighbors.computeScore(type, vector, fixture.items.get(neighbor.id()).vector())
                      <= scores[9]
                  ? 1
                  : 0;
        }
      }
      assertThat(foundCount).isGreaterThanOrEqualTo(475);
    }
  }

  @Test
  void neighborsCombineWithOtherClauses() throws IOException {
    try (VectorFixture fixture =
        new VectorFixture(directory, new VectorSpace(2, SpaceType.L2), 1)) {
      fixture.indexItem(
          "a",
          new Item(
              1,
              "x",
              new float[] {0, 0},
              List.of(
                  new Part(1, null),
                  new Part(2, new float[] {0, 1}),
                  new Part(3, new float[] {0, 2}))));
      fixture.indexItem(
          "b", new Item(2, "y", new float[] {1, 0}, List.of(new Part(1, new float[] {0, 3}))));
      fixture.indexItem("c", new Item(3, "y", new float[] {3, 0}, List.of(new Part(9, null))));
      fixture.indexItem("d", new Item(4, "y", null, List.of()));
      String knn = "{'knn':{'vector':{'vector':[0,0],'k':2,'boost':2}}}";
      String nested =
          "{'nested':{'path':'parts','score_mode':'sum','query':{'knn':{'parts.vector':{'vector':[0,0],'k':2%s}}}}}";

      assertThat(
              search(fixture, "{'bool':{'must':%s,'filter':{'term':{'tag':'y'}}}}".formatted(knn)))
          .isEqualTo(Map.of("b", 1f));
      assertThat(
              search(
                  fixture,
                  "{'bool':{'should':[%s,{'term':{'price':2}},{'term':{'price':4}}]}}"
                      .formatted(knn)))
          .isEqualTo(Map.of("a", 2f, "b", 2f, "d", 1f));
      assertThat(search(fixture, "{'bool':{'must_not':%s}}".formatted(knn)))
          .containsOnlyKeys("c", "d");
      assertThat(
              search(
                  fixture,
                  "{'function_score':{'query':%s,'field_value_factor':{'field':'price'}}}"
                      .formatted(knn)))
          .isEqualTo(Map.of("a", 2f, "b", 2f));
      assertThat(search(fixture, "{'knn':{'vector':{'vector':[0,0],'max_distance':1}}}"))
          .containsOnlyKeys("a", "b");
      assertThat(search(fixture, nested.formatted(""))).isEqualTo(Map.of("a", 0.5f, "b", 0.1f));
      assertThat(search(fixture, nested.formatted(",'expand_nested_docs':true")))
          .isEqualTo(Map.of("a", 0.7f, "b", 0.1f));
      assertThat(search(fixture, nested.formatted(",'filter':{'term':{'parts.size':3}}")))
          .isEqualTo(Map.of("a", 0.2f));
      assertThat(search(fixture, "{'exists':{'field':'vector'}}")).containsOnlyKeys("a", "b", "c");
      assertThat(
              search(
                  fixture,
                  "{'nested':{'path':'parts','score_mode':'sum','query':{'exists':{'field':'parts.vector'}}}}"))
          .isEqualTo(Map.of("a", 2f, "b", 1f));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "price", "vector", "title"})
  void writeBetweenTheSelectionAndTheQueryIsDetected(String change) throws IOException {
    try (VectorFixture fixture =
        new VectorFixture(directory, new VectorSpace(2, SpaceType.L2), 1)) {
      fixture.indexItem("a", new Item(1, "x", new float[] {0, 0}, List.of()));
      String json =
          "{'query':{'knn':{'vector':{'vector':[0,0],'k':1,'filter':{'range':{'price':{'lt':5}}}}}}}";
      SearchRequest strict = fixture.resolveSearch(json, /* requiresSameVectors= */ true);
      SearchRequest lenient = fixture.resolveSearch(json, /* requiresSameVectors= */ false);
      switch (change) {
        case "delete" -> fixture.deleteItem("a");
        case "price" -> fixture.setPrice("a", 5);
        case "vector" -> fixture.indexItem("a", new Item(1, "x", new float[] {1, 0}, List.of()));
        default -> fixture.indexItem("a", new Item(1, "y", new float[] {0, 0}, List.of()));
      }

      if (change.equals("title")) {
        assertThat(fixture.search(strict)).isEqualTo(Map.of("a", 1f));
      } else {
        assertThatThrownBy(() -> fixture.search(strict))
            .hasMessageContaining("has changed since it was selected");
      }
      if (change.equals("title") || change.equals("vector")) {
        assertThat(fixture.search(lenient))
            .isEqualTo(Map.of("a", change.equals("title") ? 1f : 0.5f));
      } else {
        assertThatThrownBy(() -> fixture.search(lenient))
            .hasMessageContaining("has changed since it was selected");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'post_filter':%s",
        "'aggs':{'near':{'filter':%s}}",
        "'query':{'bool':{'must_not':%s}}",
        "'rescore':{'query':{'rescore_query':%s}}",
        "'query':{'function_score':{'functions':[{'filter':%s,'weight':2}]}}",
        "'query':{'hybrid':{'queries':[%s]}}"
      })
  void replacedNeighborIsDetectedInEveryPosition(String template) throws IOException {
    try (VectorFixture fixture =
        new VectorFixture(directory, new VectorSpace(2, SpaceType.L2), 1)) {
      fixture.indexItem("a", new Item(1, "x", new float[] {0, 0}, List.of()));
      SearchRequest request =
          fixture.resolveSearch(
              "{" + template.formatted("{'knn':{'vector':{'vector':[0,0],'k':1}}}") + "}",
              /* requiresSameVectors= */ true);
      assertThat(fixture.search(request)).hasSize(template.contains("must_not") ? 0 : 1);

      fixture.indexItem("a", new Item(1, "x", new float[] {1, 0}, List.of()));

      assertThatThrownBy(() -> fixture.search(request))
          .hasMessageContaining("has changed since it was selected");
    }
  }

  /** Some documents have no vector, so the file of rows has its tables. */
  @ParameterizedTest
  @ValueSource(strings = {".cells0-", ".vectors0"})
  void damageNeverChangesAnAnswer(String extension) throws IOException {
    try (VectorFixture fixture =
        new VectorFixture(directory, new VectorSpace(2, SpaceType.L2), 1)) {
      fixture.replaceCodebook();
      for (int i = 0; i < 450; i++) {
        fixture.indexItem(
            "id" + i, new Item(1, "x", i % 3 == 0 ? null : fixture.generateVector(), List.of()));
      }
      fixture.harness.runAllTasks();
      List<KnnClause> clauses =
          Stream.generate(
                  () -> createClause("vector", fixture.generateVector(), 100, FILTERS.getFirst()))
              .limit(3)
              .toList();
      // The engine gives out no further snapshot once it has found damage.
      EngineSnapshot snapshot = fixture.harness.getEngine().createSnapshot();
      Supplier<List<List<Neighbor>>> search =
          () ->
              clauses.stream()
                  .map(each -> fixture.findNeighbors(each, SearchScope.ALL_PARTITIONS, snapshot))
                  .toList();
      List<List<Neighbor>> expected = search.get();
      int detectedCount = 0;
      try (Stream<Path> files = Files.list(fixture.harness.getWorkingDirectory());
          FileChannel channel =
              FileChannel.open(
                  files.filter(file -> file.toString().contains(extension)).findAny().orElseThrow(),
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE)) {
        ByteBuffer bytes = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
        for (int i = 0; i < 200; i++) {
          byte[] original = new byte[1 << fixture.random.nextInt(11)];
          int offset = fixture.random.nextInt(bytes.capacity() - original.length);
          bytes.get(offset, original).put(offset, new byte[original.length]);
          try {
            assertThat(search.get()).as("damage at offset %d", offset).isEqualTo(expected);
          } catch (DamagedFileException _) {
            detectedCount++;
          }
          bytes.put(offset, original);
        }
        assertThat(search.get()).isEqualTo(expected);
      } finally {
        snapshot.release();
      }
      assertThat(detectedCount).isGreaterThan(10);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'min_score':0.9", "'max_distance':1"})
  void replacedVectorBeyondTheLimitIsNeverAccepted(String limit) throws IOException {
    try (VectorFixture fixture =
        new VectorFixture(directory, new VectorSpace(2, SpaceType.L2), 1)) {
      fixture.indexItem("a", new Item(1, "x", new float[] {0, 0}, List.of()));
      SearchRequest request =
          fixture.resolveSearch(
              "{'query':{'knn':{'vector':{'vector':[0,0],%s}}}}".formatted(limit),
              /* requiresSameVectors= */ false);

      fixture.indexItem("a", new Item(1, "x", new float[] {9, 0}, List.of()));

      assertThatThrownBy(() -> fixture.search(request))
          .hasMessageContaining("has changed since it was selected");
    }
  }

  @Test
  void damagedRowFailsTheSearch() throws IOException {
    try (VectorFixture fixture =
        new VectorFixture(directory, new VectorSpace(128, SpaceType.L2), 1)) {
      for (int i = 0; i < 450; i++) {
        fixture.indexItem("id" + i, new Item(1, "x", fixture.generateVector(), List.of()));
      }
      fixture.harness.runAllTasks();
      try (Stream<Path> files = Files.list(fixture.harness.getWorkingDirectory());
          FileChannel channel =
              FileChannel.open(
                  files
                      .filter(file -> file.toString().endsWith(".vectors0"))
                      .findAny()
                      .orElseThrow(),
                  StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.allocate(8), channel.size() / 2);
      }

      assertThatThrownBy(
              () ->
                  fixture.findNeighbors(
                      createClause("vector", fixture.generateVector(), 1, FILTERS.getFirst()),
                      SearchScope.ALL_PARTITIONS))
          .isInstanceOf(DamagedFileException.class);
    }
  }

  private static Map<String, Float> search(VectorFixture fixture, String query) {
    return fixture.search(
        fixture.resolveSearch(
            "{'size':1000,'query':" + query + "}", /* requiresSameVectors= */ true));
  }

  private static KnnClause createClause(String field, float[] vector, int k, Filter filter) {
    return VectorFixture.parseSearch(
            "{'query':{'knn':{'%s':{'vector':%s,'k':%d,'filter':%s}}}}"
                .formatted(field, Arrays.toString(vector), k, filter.json))
        .knnClauses()
        .getFirst();
  }

  /** Also searches each partition alone, as if it were a shard. */
  private static void checkNeighbors(VectorFixture fixture, String field, Filter filter) {
    float[] vector = fixture.generateVector();
    int k = List.of(1, 10, 60).get(fixture.random.nextInt(3));
    List<String> expected =
        NaiveNeighbors.findNeighbors(
            fixture.format,
            fixture.getCodebook(),
            vector,
            k,
            Maps.filterValues(fixture.items, filter.itemTest::test).entrySet().stream()
                .map(entry -> createCandidate(entry.getKey(), entry.getValue(), field, filter)));
    KnnClause clause = createClause(field, vector, k, filter);
    assertThat(fixture.findNeighbors(clause, SearchScope.ALL_PARTITIONS))
        .map(Neighbor::id)
        .as("%s with %s", field, filter.json)
        .isEqualTo(expected);
    assertThat(
            VectorFixture.PARTITIONS.stream()
                .flatMap(partition -> fixture.findNeighbors(clause, partition::equals).stream())
                .sorted(Neighbor.ORDER)
                .limit(k))
        .map(Neighbor::id)
        .as("%s with %s by partition", field, filter.json)
        .isEqualTo(expected);
  }

  private static NaiveNeighbors.Candidate createCandidate(
      String id, Item item, String field, Filter filter) {
    List<Part> parts =
        (field.equals("vector") ? List.of(new Part(0, item.vector())) : item.parts())
            .stream().filter(part -> part.vector() != null).toList();
    return new NaiveNeighbors.Candidate(
        id,
        parts.stream().map(Part::vector).toList(),
        parts.stream().filter(filter.partTest).map(Part::vector).toList());
  }

  /** Compares both forms of each source with its item. */
  private static void checkSources(VectorFixture fixture) {
    Map<String, String> sources = new HashMap<>();
    int shortenedCount =
        fixture.readSnapshot(
            snapshot -> {
              int count = 0;
              for (Leaf leaf : snapshot.getLeaves()) {
                for (int document = 0; document < leaf.getMaxDocument(); document++) {
                  if (leaf.getLiveDocuments().get(document)) {
                    String whole = new String(leaf.getSource(document), UTF_8);
                    String head = new String(leaf.getSourceWithoutVectors(document), UTF_8);
                    assertThat(head)
                        .isIn(whole, whole.replaceAll("\"vector\":\\[[^]]*]", "\"vector\":[]"));
                    count += head.length() < whole.length() ? 1 : 0;
                    sources.put(
                        leaf.getId(document), whole.replaceAll(",\"title\":\"[^\"]*\"", ""));
                  }
                }
              }
              return count;
            });
    assertThat(sources).isEqualTo(Maps.transformValues(fixture.items, VectorFixture::formatSource));
    assertThat(shortenedCount).isGreaterThan(sources.size() / 2);
  }
}
