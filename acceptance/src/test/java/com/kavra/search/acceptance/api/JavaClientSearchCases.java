package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.opensearch.client.json.JsonData;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.aggregations.Aggregate;
import org.opensearch.client.opensearch._types.aggregations.Aggregation;
import org.opensearch.client.opensearch._types.aggregations.CalendarInterval;
import org.opensearch.client.opensearch._types.query_dsl.Query;
import org.opensearch.client.opensearch.core.SearchRequest;
import org.opensearch.client.opensearch.core.SearchResponse;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.opensearch.core.search.Pit;
import org.opensearch.client.util.ObjectBuilder;

/**
 * The tests of {@link JavaClientIT} that search products with variants, dates and rank features.
 */
interface JavaClientSearchCases {
  record Variant(String color) {}

  record Shirt(
      String title, String brand, int price, String added, int rank, List<Variant> variants) {}

  String SHIRT_INDEX = "shirts";
  Query ACME_QUERY = Query.of(q -> q.term(t -> t.field("brand").value(FieldValue.of("acme"))));
  Query RED_QUERY =
      Query.of(q -> q.term(t -> t.field("variants.color").value(FieldValue.of("red"))));

  OpenSearchClient getClient();

  static void createShirts(OpenSearchClient client) throws IOException {
    client.indices().create(c -> c.index(SHIRT_INDEX));
    client
        .indices()
        .putMapping(
            m ->
                m.index(SHIRT_INDEX)
                    .properties("brand", p -> p.keyword(k -> k))
                    .properties("rank", p -> p.rankFeature(r -> r))
                    .properties("variants", p -> p.nested(n -> n)));
    Variant red = new Variant("red");
    Variant blue = new Variant("blue");
    List<Shirt> shirts =
        List.of(
            new Shirt("linen shirt", "acme", 30, "2026-01-05", 1, List.of(blue, red)),
            new Shirt("cotton shirt", "acme", 20, "2026-01-20", 2, List.of(blue)),
            new Shirt("cotton blouse", "brio", 40, "2026-02-05", 3, List.of()));
    for (Shirt shirt : shirts) {
      String id = Integer.toString(shirts.indexOf(shirt));
      client.index(i -> i.index(SHIRT_INDEX).id(id).document(shirt).refresh(Refresh.True));
    }
  }

  static Stream<Arguments> listShirtQueries() {
    return Stream.of(
        createCase(q -> q.matchNone(m -> m)),
        createCase(q -> q.matchBoolPrefix(m -> m.field("title").query("linen blo")), "0", "2"),
        createCase(q -> q.simpleQueryString(s -> s.fields("title").query("cotton + shirt")), "1"),
        createCase(q -> q.queryString(s -> s.query("title:cotton AND price:>20")), "2"),
        createCase(q -> q.fuzzy(f -> f.field("title").value(FieldValue.of("linnen"))), "0"),
        createCase(q -> q.regexp(r -> r.field("brand").value("b.*o")), "2"),
        createCase(q -> q.nested(n -> n.path("variants").query(RED_QUERY)), "0"),
        createCase(
            q -> q.boosting(b -> b.positive(ACME_QUERY).negative(RED_QUERY).negativeBoost(0.5f)),
            "0",
            "1"),
        createCase(q -> q.rankFeature(r -> r.field("rank").saturation(s -> s)), "0", "1", "2"));
  }

  @ParameterizedTest
  @MethodSource("listShirtQueries")
  default void runsShirtQuery(Query query, List<String> expectedIds) throws IOException {
    assertThat(searchShirts(s -> s.query(query)).hits().hits())
        .extracting(Hit::id)
        .containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  @Test
  default void searchesListsAndDeletesAPointInTime() throws IOException {
    OpenSearchClient client = getClient();
    String id = client.createPit(c -> c.index(SHIRT_INDEX).keepAlive(t -> t.time("1m"))).pitId();

    var page =
        client.search(
            s ->
                s.pit(Pit.of(p -> p.id(id).keepAlive("2m")))
                    .sort(o -> o.field(f -> f.field("_shard_doc"))),
            Shirt.class);

    assertThat(page.pitId()).isEqualTo(id);
    assertThat(page.hits().hits()).hasSize(3);
    assertThat(client.getAllPits().pits())
        .singleElement()
        .satisfies(pit -> assertThat(pit.keepAlive()).isEqualTo(120_000));
    assertThat(client.deletePit(d -> d.pitId(id)).pits().getFirst().successful()).isTrue();
    assertThat(client.deleteAllPits().pits()).isEmpty();
  }

  @Test
  default void explainsScores() throws IOException {
    Query query = Query.of(q -> q.constantScore(c -> c.filter(ACME_QUERY).boost(2f)));
    var match = getClient().explain(e -> e.index(SHIRT_INDEX).id("0").query(query), Shirt.class);
    var mismatch = getClient().explain(e -> e.index(SHIRT_INDEX).id("2").query(query), Shirt.class);
    Hit<Shirt> hit = searchShirts(s -> s.query(query).explain(true)).hits().hits().getFirst();

    assertThat(List.of(match.matched(), mismatch.matched())).containsExactly(true, false);
    assertThat(match.explanation().value()).isEqualTo(2);
    assertThat(hit.explanation().value()).isEqualTo(2);
  }

  @Test
  default void returnsInnerHits() throws IOException {
    var nested =
        searchShirts(
            s ->
                s.query(q -> q.nested(n -> n.path("variants").query(RED_QUERY).innerHits(i -> i))));
    var collapsed =
        searchShirts(
            s ->
                s.sort(o -> o.field(f -> f.field("price")))
                    .collapse(c -> c.field("brand").innerHits(i -> i.name("group"))));

    assertThat(nested.hits().hits().getFirst().innerHits().get("variants").hits().hits())
        .extracting(hit -> hit.nested().offset(), hit -> hit.source().to(Variant.class))
        .containsExactly(tuple(1, new Variant("red")));
    assertThat(collapsed.hits().hits())
        .extracting(Hit::id, hit -> hit.innerHits().get("group").hits().total().value())
        .containsExactly(tuple("1", 2L), tuple("2", 1L));
  }

  @Test
  default void rescoresAndReturnsDocValues() throws IOException {
    Query decay =
        Query.of(
            q ->
                q.functionScore(
                    s ->
                        s.functions(
                            f ->
                                f.gauss(
                                    g ->
                                        g.field("price")
                                            .placement(
                                                p ->
                                                    p.origin(JsonData.of(40))
                                                        .scale(JsonData.of(10)))))));

    var response =
        searchShirts(
            s ->
                s.rescore(r -> r.query(q -> q.rescoreQuery(decay)))
                    .docvalueFields(f -> f.field("price")));

    assertThat(response.hits().hits())
        .extracting(Hit::score, hit -> hit.fields().get("price").toString())
        .containsExactly(tuple(2.0, "[40]"), tuple(1.5, "[30]"), tuple(1.0625, "[20]"));
  }

  @Test
  default void suggestsCorrections() throws IOException {
    var suggestions =
        searchShirts(
                s ->
                    s.suggest(
                        u ->
                            u.text("coton shirt")
                                .suggesters("words", f -> f.term(t -> t.field("title")))
                                .suggesters("phrases", f -> f.phrase(p -> p.field("title")))))
            .suggest();

    assertThat(suggestions.get("words").getFirst().term().options())
        .extracting(option -> option.text())
        .containsExactly("cotton");
    assertThat(suggestions.get("phrases").getFirst().phrase().options())
        .extracting(option -> option.text())
        .containsExactly("cotton shirt");
  }

  @Test
  default void aggregatesIntoBuckets() throws IOException {
    Aggregate months =
        aggregateShirts(
            a ->
                a.dateHistogram(
                    d ->
                        d.field("added")
                            .calendarInterval(CalendarInterval.Month)
                            .format("yyyy-MM")));
    Aggregate brands =
        aggregateShirts(a -> a.filters(f -> f.filters(b -> b.keyed(Map.of("acme", ACME_QUERY)))));
    Aggregate variants =
        aggregateShirts(
            a ->
                a.nested(n -> n.path("variants"))
                    .aggregations("shirts", b -> b.reverseNested(r -> r)));

    assertThat(months.dateHistogram().buckets().array())
        .extracting(b -> b.keyAsString(), b -> b.docCount())
        .containsExactly(tuple("2026-01", 2L), tuple("2026-02", 1L));
    assertThat(brands.filters().buckets().keyed().get("acme").docCount()).isEqualTo(2);
    assertThat(variants.nested().docCount()).isEqualTo(3);
    assertThat(variants.nested().aggregations().get("shirts").reverseNested().docCount())
        .isEqualTo(2);
    assertThat(aggregateShirts(a -> a.global(g -> g)).global().docCount()).isEqualTo(3);
  }

  @Test
  default void aggregatesMetrics() throws IOException {
    Aggregate prices = aggregateShirts(a -> a.extendedStats(e -> e.field("price")));
    Aggregate brands = aggregateShirts(a -> a.cardinality(c -> c.field("brand")));
    Aggregate cheapest =
        aggregateShirts(a -> a.topHits(t -> t.size(1).sort(o -> o.field(f -> f.field("price")))));

    assertThat(prices.extendedStats().sumOfSquares()).isEqualTo(2900);
    assertThat(brands.cardinality().value()).isEqualTo(2);
    assertThat(cheapest.topHits().hits().hits()).extracting(Hit::id).containsExactly("1");
  }

  private static Arguments createCase(
      Function<Query.Builder, ObjectBuilder<Query>> query, String... expectedIds) {
    return Arguments.of(Query.of(query), List.of(expectedIds));
  }

  private SearchResponse<Shirt> searchShirts(UnaryOperator<SearchRequest.Builder> request)
      throws IOException {
    return getClient().search(s -> request.apply(s.index(SHIRT_INDEX)), Shirt.class);
  }

  private Aggregate aggregateShirts(
      Function<Aggregation.Builder, ObjectBuilder<Aggregation>> aggregation) throws IOException {
    return searchShirts(s -> s.aggregations("result", aggregation)).aggregations().get("result");
  }
}
