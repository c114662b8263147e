package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.neighbor.NeighborQuery;
import com.kavra.search.engine.search.plan.NeighborFilter;
import com.kavra.search.engine.search.plan.QueryCompiler;
import com.kavra.search.engine.search.plan.WeightTable;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.storage.EngineHarness;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.engine.vector.CellRanking;
import com.kavra.search.engine.vector.Codebook;
import com.kavra.search.engine.vector.CodebookTrainer;
import com.kavra.search.engine.vector.RowFormat;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.query.KnnClause;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.SearchQuery;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.vector.CodebookVersions;
import com.kavra.search.model.vector.Neighbor;
import com.kavra.search.model.vector.VectorSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An engine with random vectors in clusters, the same documents in a map, and {@code knn} searches
 * of both.
 */
final class VectorFixture implements AutoCloseable {
  static final List<PartitionId> PARTITIONS =
      List.of(new PartitionId(0, 0), new PartitionId(0, 1), new PartitionId(0, 2));

  private static final int CLUSTER_COUNT = 30;
  private static final int ID_COUNT = 1500;

  /** A nested element, whose vector may be null. */
  record Part(int size, float[] vector) {}

  /** {@code vector} may be null. */
  record Item(int price, String tag, float[] vector, List<Part> parts) {}

  final Random random;
  final EngineHarness harness;
  final Map<String, Item> items = new TreeMap<>();
  final RowFormat format;
  private final LeafSearcher searcher = new LeafSearcher(new SearchCache(1 << 24));
  private final List<float[]> centers = new ArrayList<>();
  private IndexSchema schema;
  private Codebook codebook;

  VectorFixture(Path directory, VectorSpace space, long seed) throws IOException {
    random = new Random(seed);
    format = new RowFormat(space);
    String vector =
        "{'type':'knn_vector','dimension':%d,'space_type':'%s'}"
            .formatted(space.dimension(), space.type());
    schema =
        EngineHarness.parseSchema(
            quote(
                """
                {'properties':{'vector':%s,'price':{'type':'integer'},'tag':{'type':'keyword'},'title':{'type':'text'},
                'parts':{'type':'nested','properties':{'size':{'type':'integer'},'vector':%<s}}}}"""
                    .formatted(vector)));
    harness =
        new EngineHarness(
            directory,
            new EngineSettings(
                400, 1 << 24, Duration.ZERO, 1 << 28, 16, 3, 0.3, 1_000_000, 1 << 30));
    harness.setSchema(schema);
    for (int i = 0; i < CLUSTER_COUNT; i++) {
      centers.add(addNoise(new float[space.dimension()], 1));
    }
  }

  static String quote(String json) {
    return json.replace('\'', '"');
  }

  /** Some vectors are equal, so that ties occur. */
  float[] generateVector() {
    float[] center = centers.get(random.nextInt(CLUSTER_COUNT));
    return random.nextInt(20) == 0 ? center : addNoise(center, 0.8);
  }

  /** Indexes, updates and deletes random documents. */
  void applyWrites(int count) {
    for (int i = 0; i < count; i++) {
      String id = Integer.toString(random.nextInt(ID_COUNT));
      Item item = items.get(id);
      int choice = item == null ? 0 : random.nextInt(4);
      if (choice == 0) {
        indexItem(id, generateItem());
      } else if (choice == 1) {
        deleteItem(id);
      } else if (choice == 2) {
        setPrice(id, random.nextInt(100));
      } else {
        apply(
            id,
            EngineHarness.createUpdate(
                schema, id, quote("{'title':'t%d'}".formatted(random.nextInt()))));
      }
    }
  }

  void indexItem(String id, Item item) {
    items.put(id, item);
    apply(id, EngineHarness.createIndex(id, formatSource(item)));
  }

  void deleteItem(String id) {
    items.remove(id);
    apply(id, EngineHarness.createDelete(id));
  }

  void setPrice(String id, int price) {
    items.compute(id, (_, item) -> new Item(price, item.tag, item.vector, item.parts));
    apply(id, EngineHarness.createUpdate(schema, id, "{\"price\":" + price + "}"));
  }

  static String formatSource(Item item) {
    return quote(
        "{'price':%d,'vector':%s,'tag':'%s','parts':%s}"
            .formatted(
                item.price,
                Arrays.toString(item.vector),
                item.tag,
                item.parts.stream()
                    .map(
                        part ->
                            "{'vector':%s,'size':%d}"
                                .formatted(Arrays.toString(part.vector), part.size))
                    .toList()));
  }

  static PartitionId getPartition(String id) {
    return PARTITIONS.get(Math.floorMod(id.hashCode(), PARTITIONS.size()));
  }

  /** Gives both vector fields a new codebook. The segments get their cells once the tasks run. */
  Codebook replaceCodebook() {
    List<byte[]> rows =
        Stream.generate(() -> format.encodeRow(generateVector(), 0)).limit(1100).toList();
    codebook =
        harness
            .getFactory()
            .getCodebookCache()
            .internCodebook(
                CodebookTrainer.trainCodebook(
                    format,
                    rows.subList(100, rows.size()),
                    rows.subList(0, 100),
                    ID_COUNT,
                    () -> {}));
    CodebookVersions versions =
        new CodebookVersions(CodebookVersions.NONE, codebook.getId(), CodebookVersions.NONE);
    schema =
        schema.withCodebooks(
            schema.mapping().getVectorFields().stream()
                .collect(Collectors.toMap(FieldMapping::ordinal, _ -> versions)));
    harness.setSchema(schema);
    harness.getEngine().runPeriodicChecks(System.nanoTime());
    return codebook;
  }

  /** Returns null before {@link #replaceCodebook}. */
  Codebook getCodebook() {
    return codebook;
  }

  FieldMapping getField(String name) {
    return schema.mapping().findField(name);
  }

  List<Neighbor> findNeighbors(KnnClause clause, Predicate<PartitionId> partitions) {
    return readSnapshot(snapshot -> findNeighbors(clause, partitions, snapshot));
  }

  List<Neighbor> findNeighbors(
      KnnClause clause, Predicate<PartitionId> partitions, EngineSnapshot snapshot) {
    FieldMapping field = getField(clause.field());
    SearchQuery filter =
        clause.filterJson() == null
            ? null
            : JsonCursor.parse(clause.filterJson(), cursor -> new QueryParser(cursor).readQuery());
    NeighborQuery query =
        new NeighborQuery(
            field,
            format.encodeRow(clause.vector(), 0),
            clause.k(),
            clause.findMinSimilarity(format.getSpace().type()),
            NeighborFilter.compile(
                filter,
                field,
                new QueryCompiler(schema, new WeightTable(schema), 0, /* isDerived= */ false)),
            clause.expandsElements(),
            codebook,
            codebook == null || random.nextBoolean()
                ? null
                : CellRanking.createRoute(
                    codebook, format.encodeRow(clause.vector(), 0), 1 + random.nextInt(100)));
    return searcher.startNeighborSearch(query, snapshot, partitions).runToCompletion();
  }

  /** Returns the search that a coordinator derives from {@code json}. */
  SearchRequest resolveSearch(String json, boolean requiresSameVectors) {
    ParsedSearch search = parseSearch(json);
    return search
        .replaceKnnClauses(
            search.knnClauses().stream()
                .map(
                    clause ->
                        clause.createReplacement(
                            format.encodeRow(clause.vector(), 0),
                            findNeighbors(clause, SearchScope.ALL_PARTITIONS),
                            requiresSameVectors))
                .toList())
        .request();
  }

  static ParsedSearch parseSearch(String json) {
    return ParsedSearch.parse(quote(json).getBytes(UTF_8));
  }

  /** Returns the score of each hit of a search without term statistics, in order. */
  Map<String, Float> search(SearchRequest request) {
    CompiledSearch search = CompiledSearch.compile(request, new IndexId(1), schema, 0);
    return readSnapshot(
        snapshot -> {
          List<RankedHit> hits =
              searcher
                  .startSearch(
                      search,
                      new long[0],
                      snapshot,
                      new SearchScope(SearchScope.ALL_PARTITIONS, 10_000, true))
                  .runToCompletion()
                  .hits();
          Map<String, Float> scores = new LinkedHashMap<>();
          Streams.forEachPair(
              searcher.startFetch(search, snapshot, hits).runToCompletion().stream(),
              hits.stream(),
              (document, hit) -> scores.put(document.id(), hit.score()));
          return scores;
        });
  }

  <T> T readSnapshot(Function<EngineSnapshot, T> reader) {
    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    try {
      return reader.apply(snapshot);
    } finally {
      snapshot.release();
    }
  }

  @Override
  public void close() {
    harness.close();
  }

  private void apply(String id, WriteOperation operation) {
    assertThat(harness.apply(getPartition(id), operation, 1))
        .isInstanceOf(OperationOutcome.Success.class);
  }

  private Item generateItem() {
    List<Part> parts =
        Stream.generate(() -> new Part(random.nextInt(10), generateOptionalVector()))
            .limit(random.nextInt(4))
            .toList();
    return new Item(random.nextInt(100), "t" + random.nextInt(10), generateOptionalVector(), parts);
  }

  private float[] generateOptionalVector() {
    return random.nextInt(10) == 0 ? null : generateVector();
  }

  private float[] addNoise(float[] center, double norm) {
    float[] vector = center.clone();
    double deviation = norm * random.nextDouble(0.7, 1.3) / Math.sqrt(vector.length);
    for (int i = 0; i < vector.length; i++) {
      vector[i] += (float) (random.nextGaussian() * deviation);
    }
    return vector;
  }
}
