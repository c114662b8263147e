package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.kavra.search.server.http.RouteCoverage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.opensearch.client.json.JsonData;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.HealthStatus;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.Result;
import org.opensearch.client.opensearch._types.SortOrder;
import org.opensearch.client.opensearch._types.VersionType;
import org.opensearch.client.opensearch._types.aggregations.Aggregate;
import org.opensearch.client.opensearch._types.aggregations.HistogramBucket;
import org.opensearch.client.opensearch._types.aggregations.RangeBucket;
import org.opensearch.client.opensearch._types.mapping.DynamicMapping;
import org.opensearch.client.opensearch._types.query_dsl.FieldValueFactorModifier;
import org.opensearch.client.opensearch._types.query_dsl.Operator;
import org.opensearch.client.opensearch._types.query_dsl.Query;
import org.opensearch.client.opensearch.cluster.health.ClusterHealthLevel;
import org.opensearch.client.opensearch.cluster.state.ClusterStateMetric;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.SearchResponse;
import org.opensearch.client.opensearch.core.bulk.BulkResponseItem;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.opensearch.indices.add_block.IndicesBlockOptions;
import org.opensearch.client.opensearch.indices.analyze.AnalyzeToken;
import org.opensearch.client.opensearch.nodes.info.NodesInfoMetric;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** Runs every supported call through the official Java client, which checks response shapes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class JavaClientIT implements JavaClientSearchCases, JavaClientOfferCases, JavaClientTransferCases {
  public record Listing(String title, String brand, Double price, Integer stock) {}

  private static final String INDEX = "listings";
  private static final List<Listing> LISTINGS =
      List.of(
          new Listing("Red running shoes", "acme", 59.99, 3),
          new Listing("Blue running jacket", "acme", 120.0, 0),
          new Listing("Café table", "brio", 80.5, 7));

  private static final RouteCoverage COVERAGE = new RouteCoverage();

  private static ApiTarget target;
  private static OpenSearchTransport transport;
  private static OpenSearchClient client;

  @BeforeAll
  static void createListings(@TempDir Path directory) throws IOException {
    target = ApiTarget.open(directory, 3);
    transport =
        ApacheHttpClient5TransportBuilder.builder(
                HttpHost.create(URI.create(target.client().baseUrl())))
            .setCompressionEnabled(true)
            .setHttpClientConfigCallback(
                builder ->
                    builder.addResponseInterceptorLast(
                        (response, _, context) -> {
                          HttpRequest request = HttpCoreContext.cast(context).getRequest();
                          COVERAGE.recordResponse(
                              request.getMethod(), request.getPath(), response.getCode());
                        }))
            .build();
    client = new OpenSearchClient(transport);
    client
        .indices()
        .create(
            c ->
                c.index(INDEX)
                    .settings(
                        s ->
                            s.analysis(
                                a ->
                                    a.analyzer(
                                        "folding",
                                        z ->
                                            z.custom(
                                                u ->
                                                    u.tokenizer("standard")
                                                        .filter("lowercase", "asciifolding")))))
                    .mappings(
                        m ->
                            m.dynamic(DynamicMapping.Strict)
                                .properties(
                                    "title",
                                    p ->
                                        p.text(
                                            t ->
                                                t.analyzer("folding")
                                                    .fields("raw", f -> f.keyword(k -> k))))
                                .properties("brand", p -> p.keyword(k -> k))
                                .properties(
                                    "price", p -> p.scaledFloat(f -> f.scalingFactor(100.0)))
                                .properties("stock", p -> p.integer(i -> i))));
    BulkRequest.Builder bulk = new BulkRequest.Builder().index(INDEX).refresh(Refresh.WaitFor);
    for (Listing listing : LISTINGS) {
      bulk.operations(o -> o.index(i -> i.id("" + LISTINGS.indexOf(listing)).document(listing)));
    }
    assertThat(client.bulk(bulk.build()).errors()).isFalse();
    JavaClientSearchCases.createShirts(client);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    transport.close();
    target.close();
  }

  @Override
  public OpenSearchClient getClient() {
    return client;
  }

  /** Depends on the requests of the other tests. */
  @Test
  @Order(Integer.MAX_VALUE)
  void hasCalledEveryRoute() {
    assertThat(COVERAGE.getMissingCalls()).as("routes without a successful call").isEmpty();
  }

  @Test
  void findsWhatExists() throws IOException {
    client.indices().putAlias(a -> a.index(INDEX).name("catalogue"));

    assertThat(client.indices().exists(e -> e.index(INDEX)).value()).isTrue();
    assertThat(client.indices().existsAlias(e -> e.name("catalogue")).value()).isTrue();
    assertThat(client.exists(e -> e.index(INDEX).id("0")).value()).isTrue();
    assertThat(client.existsSource(e -> e.index(INDEX).id("0")).value()).isTrue();
    assertThat(client.existsSource(e -> e.index(INDEX).id("absent")).value()).isFalse();
    assertThat(client.get(g -> g.index(INDEX).id("absent"), Listing.class).found()).isFalse();
  }

  @Test
  void runsHybridSearchWithFacetsAndCollapse() throws IOException {
    client
        .indices()
        .create(
            c ->
                c.index("embedded")
                    .settings(s -> s.knn(true))
                    .mappings(
                        m ->
                            m.properties("brand", p -> p.keyword(k -> k))
                                .properties(
                                    "embedding",
                                    p ->
                                        p.knnVector(
                                            v ->
                                                v.dimension(2)
                                                    .spaceType("cosinesimil")
                                                    .method(
                                                        h -> h.name("hnsw").engine("lucene"))))));
    for (int i = 0; i < LISTINGS.size(); i++) {
      Map<String, Object> document =
          Map.of(
              "title",
              LISTINGS.get(i).title(),
              "brand",
              LISTINGS.get(i).brand(),
              "embedding",
              List.of(1, i));
      String id = Integer.toString(i);
      client.index(r -> r.index("embedded").id(id).document(document));
    }

    client
        .searchPipeline()
        .put(
            p ->
                p.id("weighted")
                    .phaseResultsProcessors(
                        r ->
                            r.normalizationProcessor(
                                n ->
                                    n.combination(c -> c.parameters(w -> w.weights(0.3f, 0.7f))))));
    Query words = Query.of(q -> q.match(m -> m.field("title").query(v -> v.stringValue("table"))));
    Query vector = Query.of(q -> q.knn(k -> k.field("embedding").vector(List.of(1f, 0f)).k(1)));

    var response =
        client.search(
            s ->
                s.index("embedded")
                    .searchPipeline("weighted")
                    .source(c -> c.filter(f -> f.excludes("embedding")))
                    .query(q -> q.hybrid(h -> h.queries(words, vector).paginationDepth(50)))
                    .collapse(c -> c.field("brand"))
                    .aggregations("brands", a -> a.terms(t -> t.field("brand"))),
            Listing.class);

    assertThat(response.hits().hits()).extracting(hit -> hit.id()).containsExactly("0", "2");
    assertThat(response.hits().maxScore()).isEqualTo(0.7f);
    assertThat(client.searchPipeline().get(g -> g.id("weighted")).result())
        .containsOnlyKeys("weighted");
    assertThat(client.searchPipeline().delete(d -> d.id("weighted")).acknowledged()).isTrue();
    assertThat(response.aggregations().get("brands").sterms().buckets().array()).hasSize(2);
    assertThat(
            client
                .indices()
                .getMapping(g -> g.index("embedded"))
                .get("embedded")
                .mappings()
                .properties()
                .get("embedding")
                .knnVector()
                .dimension())
        .isEqualTo(2);
  }

  @Test
  void blocksWrites() throws IOException {
    client.indices().create(c -> c.index("blocked"));
    var response =
        client.indices().addBlock(b -> b.index("blocked").block(IndicesBlockOptions.Write));

    assertThat(response.indices())
        .extracting(i -> i.name(), i -> i.blocked())
        .containsExactly(tuple("blocked", true));
    var bulk = client.bulk(b -> b.operations(o -> o.delete(d -> d.index("blocked").id("1"))));
    assertThat(bulk.items().getFirst().status()).isEqualTo(403);
    client.indices().putSettings(s -> s.index("blocked").settings(v -> v.blocksWrite(false)));
    assertThat(client.delete(d -> d.index("blocked").id("1")).result()).isEqualTo(Result.NotFound);
  }

  @Test
  void managesTemplates() throws IOException {
    var indices = client.indices();
    client
        .cluster()
        .putComponentTemplate(
            t ->
                t.name("prices")
                    .template(d -> d.mappings(m -> m.properties("price", p -> p.double_(f -> f)))));
    indices.putIndexTemplate(
        t ->
            t.name("offers")
                .indexPatterns("offers-*")
                .composedOf("prices")
                .template(d -> d.aliases("offers", a -> a.isWriteIndex(true))));
    indices.putTemplate(t -> t.name("legacy").indexPatterns("legacy-*").order(3));
    indices.create(c -> c.index("offers-1"));

    assertThat(client.cluster().existsComponentTemplate(t -> t.name("prices")).value()).isTrue();
    assertThat(indices.existsIndexTemplate(t -> t.name("offers")).value()).isTrue();
    assertThat(indices.existsTemplate(t -> t.name("legacy")).value()).isTrue();
    assertThat(client.cluster().getComponentTemplate(t -> t.name("prices")).componentTemplates())
        .hasSize(1);
    assertThat(
            indices
                .getIndexTemplate(t -> t.name("offers"))
                .indexTemplates()
                .getFirst()
                .indexTemplate()
                .composedOf())
        .containsExactly("prices");
    assertThat(indices.getTemplate(t -> t.name("legacy")).get("legacy").order()).isEqualTo(3);
    assertThat(client.cat().aliases(a -> a.name("offers")).valueBody().getFirst().isWriteIndex())
        .isEqualTo("true");
    assertThat(client.cat().health().valueBody().getFirst().nodeTotal()).isEqualTo("3");
    assertThat(
            client
                .cluster()
                .state(s -> s.metric(ClusterStateMetric.Metadata).index("offers-1"))
                .valueBody()
                .toString())
        .contains("price");
    assertThat(indices.flush(f -> f.index("offers")).shards().failed()).isZero();
    assertThat(indices.forcemerge(f -> f.index("offers")).shards().failed()).isZero();

    indices.create(c -> c.index("unmapped"));
    assertThat(indices.close(c -> c.index("unmapped")).indices().get("unmapped").closed())
        .isFalse();
    assertThat(indices.open(o -> o.index("unmapped")).acknowledged()).isTrue();
    assertThatThrownBy(() -> indices.close(c -> c.index("offers")))
        .hasMessageContaining("which has fields");
    indices.delete(d -> d.index("unmapped"));

    indices.delete(d -> d.index("offers-1"));
    indices.deleteTemplate(t -> t.name("legacy"));
    indices.deleteIndexTemplate(t -> t.name("offers"));
    client.cluster().deleteComponentTemplate(t -> t.name("prices"));
  }

  @Test
  void describesTheCluster() throws IOException {
    assertThat(client.ping().value()).isTrue();
    assertThat(client.indices().existsIndexTemplate(t -> t.name("absent")).value()).isFalse();
    assertThat(client.nodes().info(n -> n.metric(NodesInfoMetric.Http)).nodes().values())
        .hasSize(3)
        .allMatch(node -> node.http().publishAddress().startsWith("127.0.0.1:"));
    assertThat(client.info().version().number()).startsWith("3.");
    var health =
        client
            .cluster()
            .health(
                h ->
                    h.index(INDEX)
                        .waitForStatus(HealthStatus.Yellow)
                        .level(ClusterHealthLevel.Indices)
                        .waitForNoRelocatingShards(true));
    assertThat(health.timedOut()).isFalse();
    assertThat(health.indices()).containsOnlyKeys(INDEX);
    assertThat(client.cat().nodes().valueBody()).hasSize(health.numberOfNodes());
    assertThat(client.cat().indices(c -> c.index(INDEX)).valueBody().getFirst().docsCount())
        .isEqualTo("3");
    assertThat(client.cat().shards(c -> c.index(INDEX)).valueBody())
        .anyMatch(shard -> shard.prirep().equals("p"));
  }

  @Test
  void catIndicesCountsEveryAcknowledgedDocument() throws IOException {
    for (int count = 1; count <= 20; count++) {
      client.index(i -> i.index("counted").document(Map.of("stock", 1)));

      assertThat(client.cat().indices(c -> c.index("counted")).valueBody().getFirst().docsCount())
          .isEqualTo(Integer.toString(count));
    }
    assertThat(client.indices().stats(s -> s.index("counted")).all().primaries().docs().count())
        .isEqualTo(20);
    client.indices().delete(d -> d.index("counted"));
  }

  @Test
  void managesIndicesAndAliases() throws IOException {
    var indices = client.indices();
    indices.create(c -> c.index("blue").aliases("live", a -> a));
    indices.create(c -> c.index("green"));
    indices.putMapping(m -> m.index("green").properties("added", p -> p.date(d -> d)));
    indices.putSettings(
        s ->
            s.index("green")
                .settings(v -> v.numberOfReplicas(0).refreshInterval(t -> t.time("5s"))));
    indices.updateAliases(
        u ->
            u.actions(a -> a.remove(r -> r.index("blue").alias("live")))
                .actions(a -> a.add(r -> r.index("green").alias("live"))));
    indices.putAlias(a -> a.index("green").name("spare"));
    indices.deleteAlias(a -> a.index("green").name("spare"));

    assertThat(indices.getAlias(a -> a.name("live")).result()).containsOnlyKeys("green");
    assertThat(indices.existsAlias(a -> a.name("spare")).value()).isFalse();
    assertThat(
            indices
                .getMapping(m -> m.index("live"))
                .get("green")
                .mappings()
                .properties()
                .get("added")
                .isDate())
        .isTrue();
    assertThat(
            indices
                .getSettings(s -> s.index("green"))
                .get("green")
                .settings()
                .index()
                .numberOfReplicas())
        .isZero();
    assertThat(indices.get(g -> g.index(INDEX)).get(INDEX).settings().index().analysis().analyzer())
        .containsKey("folding");
    assertThat(indices.refresh(r -> r.index("green")).shards().failed()).isZero();
    assertThat(indices.delete(d -> d.index("blue", "green")).acknowledged()).isTrue();
    assertThat(indices.exists(e -> e.index("blue")).value()).isFalse();
    assertThat(indices.analyze(a -> a.index(INDEX).field("title").text("Café Crème")).tokens())
        .extracting(AnalyzeToken::token)
        .containsExactly("cafe", "creme");
  }

  @Test
  void writesAndReadsDocuments() throws IOException {
    String index = "documents";
    Listing listing = LISTINGS.getFirst();
    var created = client.create(c -> c.index(index).id("a/b c").document(listing));
    var updated =
        client.update(
            u ->
                u.index(index)
                    .id("a/b c")
                    .doc(Map.of("price", 19.99))
                    .ifSeqNo(created.seqNo())
                    .ifPrimaryTerm(created.primaryTerm()),
            Listing.class);
    var upserted =
        client.update(u -> u.index(index).id("new").doc(listing).docAsUpsert(true), Listing.class);
    var versioned =
        client.index(
            i ->
                i.index(index)
                    .id("v")
                    .document(listing)
                    .version(7L)
                    .versionType(VersionType.External));
    String generatedId = client.index(i -> i.index(index).document(listing)).id();

    assertThat(List.of(created.result(), updated.result(), upserted.result()))
        .containsExactly(Result.Created, Result.Updated, Result.Created);
    assertThat(versioned.version()).isEqualTo(7);
    assertThat(
            client
                .get(g -> g.index(index).id("a/b c").sourceIncludes("price"), Listing.class)
                .source())
        .isEqualTo(new Listing(null, null, 19.99, null));
    assertThat(client.getSource(g -> g.index(index).id("new"), Listing.class).valueBody())
        .isEqualTo(listing);
    assertThat(client.delete(d -> d.index(index).id("new")).result()).isEqualTo(Result.Deleted);
    assertThat(client.exists(e -> e.index(index).id("new")).value()).isFalse();
    assertThat(client.mget(m -> m.index(index).ids(generatedId, "new"), Listing.class).docs())
        .extracting(document -> document.result().found())
        .containsExactly(true, false);
    assertThat(
            client
                .bulk(
                    b ->
                        b.index(index)
                            .operations(o -> o.create(c -> c.id("v").document(listing)))
                            .operations(
                                o ->
                                    o.update(
                                        u ->
                                            u.id("v")
                                                .document(Map.of("stock", 1))
                                                .retryOnConflict(3)))
                            .operations(
                                o -> o.index(i -> i.id("bad").document(Map.of("stock", "many"))))
                            .operations(o -> o.delete(d -> d.id("absent"))))
                .items())
        .extracting(BulkResponseItem::status)
        .containsExactly(409, 200, 400, 404);
  }

  static Stream<Arguments> listQueries() {
    Query acme = Query.of(q -> q.term(t -> t.field("brand").value(FieldValue.of("acme"))));
    Query inStock = Query.of(q -> q.range(r -> r.field("stock").gt(JsonData.of(0))));
    return Stream.of(
        Arguments.of(acme, "0 1"),
        Arguments.of(inStock, "0 2"),
        Arguments.of(Query.of(q -> q.matchAll(m -> m)), "0 1 2"),
        Arguments.of(
            Query.of(
                q ->
                    q.match(
                        m ->
                            m.field("title")
                                .query(FieldValue.of("running red"))
                                .operator(Operator.And))),
            "0"),
        Arguments.of(
            Query.of(
                q ->
                    q.match(
                        m -> m.field("title").query(FieldValue.of("jakcet")).fuzziness("AUTO"))),
            "1"),
        Arguments.of(
            Query.of(q -> q.multiMatch(m -> m.query("cafe").fields("title^2", "brand"))), "2"),
        Arguments.of(
            Query.of(q -> q.matchPhrase(m -> m.field("title").query("running shoes"))), "0"),
        Arguments.of(
            Query.of(q -> q.matchPhrasePrefix(m -> m.field("title").query("running ja"))), "1"),
        Arguments.of(
            Query.of(
                q ->
                    q.terms(
                        t -> t.field("brand").terms(v -> v.value(List.of(FieldValue.of("brio")))))),
            "2"),
        Arguments.of(Query.of(q -> q.exists(e -> e.field("price"))), "0 1 2"),
        Arguments.of(Query.of(q -> q.ids(i -> i.values("1", "9"))), "1"),
        Arguments.of(Query.of(q -> q.prefix(p -> p.field("title.raw").value("Red"))), "0"),
        Arguments.of(Query.of(q -> q.wildcard(w -> w.field("title").value("*ab?e"))), "2"),
        Arguments.of(
            Query.of(q -> q.bool(b -> b.should(acme, inStock).minimumShouldMatch("2"))), "0"),
        Arguments.of(Query.of(q -> q.constantScore(c -> c.filter(acme).boost(2f))), "0 1"),
        Arguments.of(
            Query.of(q -> q.disMax(d -> d.queries(acme, inStock).tieBreaker(0.3f))), "0 1 2"),
        Arguments.of(
            Query.of(
                q ->
                    q.functionScore(
                        f ->
                            f.query(acme)
                                .functions(
                                    s ->
                                        s.weight(2f)
                                            .fieldValueFactor(
                                                v ->
                                                    v.field("stock")
                                                        .modifier(
                                                            FieldValueFactorModifier.Log1p))))),
            "0 1"));
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void runsQuery(Query query, String expectedIds) throws IOException {
    List<Hit<Listing>> hits =
        client.search(s -> s.index(INDEX).query(query), Listing.class).hits().hits();

    assertThat(hits).extracting(Hit::id).containsExactlyInAnyOrder(expectedIds.split(" ", -1));
    assertThat(client.count(c -> c.index(INDEX).query(query)).count()).isEqualTo(hits.size());
  }

  @Test
  void pagesSortsAndHighlights() throws IOException {
    SearchResponse<Listing> response =
        client.search(
            s ->
                s.index(INDEX)
                    .size(1)
                    .version(true)
                    .seqNoPrimaryTerm(true)
                    .trackTotalHits(t -> t.enabled(true))
                    .query(q -> q.match(m -> m.field("title").query(FieldValue.of("running"))))
                    .postFilter(q -> q.exists(e -> e.field("brand")))
                    .sort(o -> o.field(f -> f.field("price").order(SortOrder.Desc)))
                    .searchAfter(FieldValue.of(120.0))
                    .source(c -> c.filter(f -> f.includes("brand")))
                    .highlight(h -> h.fields("title", f -> f)),
            Listing.class);

    assertThat(response.hits().total().value()).isEqualTo(2);
    Hit<Listing> hit = response.hits().hits().getFirst();
    assertThat(hit.source()).isEqualTo(new Listing(null, "acme", null, null));
    assertThat(hit.version()).isEqualTo(1);
    assertThat(hit.sort().getFirst().doubleValue()).isEqualTo(59.99);
    assertThat(hit.highlight().get("title")).containsExactly("Red <em>running</em> shoes");
  }

  @Test
  void aggregates() throws IOException {
    Map<String, Aggregate> results =
        client
            .search(
                s ->
                    s.index(INDEX)
                        .size(0)
                        .aggregations(
                            "brands",
                            a ->
                                a.terms(t -> t.field("brand"))
                                    .aggregations("min", b -> b.min(m -> m.field("price"))))
                        .aggregations("stocks", a -> a.terms(t -> t.field("stock")))
                        .aggregations("prices", a -> a.terms(t -> t.field("price")))
                        .aggregations(
                            "bands",
                            a ->
                                a.range(
                                    r ->
                                        r.field("price")
                                            .ranges(g -> g.to(JsonData.of(100)))
                                            .ranges(g -> g.from(JsonData.of(100)))))
                        .aggregations(
                            "steps", a -> a.histogram(h -> h.field("stock").interval(3.0)))
                        .aggregations(
                            "acme", a -> a.filter(q -> q.prefix(p -> p.field("brand").value("a"))))
                        .aggregations("max", a -> a.max(m -> m.field("stock")))
                        .aggregations("sum", a -> a.sum(m -> m.field("stock")))
                        .aggregations("avg", a -> a.avg(m -> m.field("unmapped")))
                        .aggregations("stats", a -> a.stats(m -> m.field("stock")))
                        .aggregations("count", a -> a.valueCount(m -> m.field("brand"))),
                Listing.class)
            .aggregations();

    assertThat(results.get("brands").sterms().buckets().array())
        .extracting(b -> b.key(), b -> b.docCount(), b -> b.aggregations().get("min").min().value())
        .containsExactly(tuple("acme", 2L, 59.99), tuple("brio", 1L, 80.5));
    assertThat(results.get("stocks").lterms().buckets().array()).hasSize(3);
    assertThat(results.get("prices").dterms().buckets().array()).hasSize(3);
    assertThat(results.get("bands").range().buckets().array())
        .extracting(RangeBucket::docCount)
        .containsExactly(2L, 1L);
    assertThat(results.get("steps").histogram().buckets().array())
        .extracting(HistogramBucket::key)
        .containsExactly(0.0, 3.0, 6.0);
    assertThat(results.get("acme").filter().docCount()).isEqualTo(2);
    assertThat(results.get("max").max().value()).isEqualTo(7);
    assertThat(results.get("sum").sum().value()).isEqualTo(10);
    assertThat(results.get("avg").avg().value()).isNull();
    assertThat(results.get("stats").stats().count()).isEqualTo(3);
    assertThat(results.get("count").valueCount().value()).isEqualTo(3);
  }

  @Test
  void reportsErrorsWithTheirType() throws IOException {
    var responses =
        client
            .msearch(
                m ->
                    m.searches(s -> s.header(h -> h.index(INDEX)).body(b -> b.size(1)))
                        .searches(s -> s.header(h -> h.index("absent")).body(b -> b)),
                Listing.class)
            .responses();

    assertThat(responses.getFirst().result().hits().hits()).hasSize(1);
    assertThat(responses.getLast().failure().error().type()).isEqualTo("index_not_found_exception");
    assertThatExceptionOfType(OpenSearchException.class)
        .isThrownBy(
            () -> client.index(i -> i.index(INDEX).id("x").document(Map.of("colour", "red"))))
        .matches(e -> e.error().type().equals("strict_dynamic_mapping_exception"));
  }
}
