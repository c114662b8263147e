package com.kavra.search.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.FieldValue;
import org.opensearch.client.opensearch._types.GeoLocation;
import org.opensearch.client.opensearch._types.Script;
import org.opensearch.client.opensearch._types.ScriptSortType;
import org.opensearch.client.opensearch._types.SortOptions;
import org.opensearch.client.opensearch._types.aggregations.Aggregate;
import org.opensearch.client.opensearch._types.aggregations.Aggregation;
import org.opensearch.client.opensearch._types.aggregations.CompositeAggregationSource;
import org.opensearch.client.opensearch._types.query_dsl.Query;
import org.opensearch.client.opensearch.core.SearchRequest;
import org.opensearch.client.opensearch.core.SearchResponse;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.util.ObjectBuilder;

/** The tests of {@link JavaClientIT} that search offers by location, script and similarity. */
interface JavaClientOfferCases {
  record Offer(String title, int price, String added, String location) {}

  String OFFER_INDEX = "local-offers";
  GeoLocation ORIGIN = GeoLocation.of(g -> g.latlon(l -> l.lat(50).lon(10)));
  Script PRICE_SCRIPT = Script.of(s -> s.inline(i -> i.source("doc['price'].value")));

  OpenSearchClient getClient();

  @Test
  default void searchesOffers() throws IOException {
    OpenSearchClient client = getClient();
    client
        .indices()
        .create(
            c ->
                c.index(OFFER_INDEX)
                    .mappings(m -> m.properties("location", p -> p.geoPoint(g -> g))));
    try {
      Offer near = new Offer("oak desk", 10, "2026-01-05", "50,10");
      Offer far = new Offer("oak shelf", 30, "2026-02-05", "55,10");
      client.index(i -> i.index(OFFER_INDEX).id("near").document(near));
      client.index(i -> i.index(OFFER_INDEX).id("far").document(far));
      checkOfferQueries();
      checkOfferSorts();
      checkOfferAggregations();
    } finally {
      client.indices().delete(d -> d.index(OFFER_INDEX));
    }
  }

  private void checkOfferQueries() throws IOException {
    String wrappedQuery =
        Base64.getEncoder().encodeToString("{\"term\":{\"price\":30}}".getBytes(UTF_8));
    GeoLocation northWest = GeoLocation.of(g -> g.text("56,9"));
    GeoLocation southEast = GeoLocation.of(g -> g.text("54,11"));

    assertThat(
            listOfferIds(
                q -> q.geoDistance(g -> g.field("location").location(ORIGIN).distance("9km"))))
        .containsExactly("near");
    assertThat(
            listOfferIds(
                q ->
                    q.geoBoundingBox(
                        g ->
                            g.field("location")
                                .boundingBox(
                                    b ->
                                        b.tlbr(t -> t.topLeft(northWest).bottomRight(southEast))))))
        .containsExactly("far");
    assertThat(listOfferIds(q -> q.wrapper(w -> w.query(wrappedQuery)))).containsExactly("far");
    assertThat(
            listOfferIds(
                q -> q.scriptScore(s -> s.query(a -> a.matchAll(m -> m)).script(PRICE_SCRIPT))))
        .containsExactly("far", "near");
    assertThat(listOfferIds(q -> q.functionScore(f -> f.functions(n -> n.randomScore(r -> r)))))
        .containsExactlyInAnyOrder("far", "near");
    assertThat(
            listOfferIds(
                q ->
                    q.moreLikeThis(
                        m ->
                            m.fields("title")
                                .like(l -> l.document(d -> d.id("near")))
                                .minTermFreq(1)
                                .minDocFreq(1))))
        .containsExactly("far");
  }

  /** The second page sends the first one's sort values as the client has parsed them. */
  private void checkOfferSorts() throws IOException {
    for (SortOptions sort :
        List.of(
            SortOptions.of(s -> s.geoDistance(g -> g.field("location").location(ORIGIN))),
            SortOptions.of(s -> s.script(c -> c.script(PRICE_SCRIPT).type(ScriptSortType.Number))),
            SortOptions.of(s -> s.field(f -> f.field("added"))))) {
      List<FieldValue> sortValues = searchOffers(s -> s.sort(sort)).hits().hits().getFirst().sort();
      assertThat(searchOffers(s -> s.sort(sort).searchAfter(sortValues)).hits().hits())
          .extracting(Hit::id)
          .containsExactly("far");
    }
  }

  private void checkOfferAggregations() throws IOException {
    Map<String, CompositeAggregationSource> source =
        Map.of("price", CompositeAggregationSource.of(s -> s.terms(t -> t.field("price"))));
    var firstPage =
        aggregateOffers(a -> a.composite(c -> c.size(1).sources(List.of(source)))).composite();

    assertThat(
            aggregateOffers(
                    a -> a.composite(c -> c.sources(List.of(source)).after(firstPage.afterKey())))
                .composite()
                .buckets()
                .array())
        .hasSize(1);
    assertThat(
            aggregateOffers(a -> a.percentiles(p -> p.field("price")))
                .tdigestPercentiles()
                .values()
                .keyed())
        .hasSize(7);
    assertThat(
            aggregateOffers(
                    a ->
                        a.dateRange(
                            d -> d.field("added").ranges(r -> r.from(f -> f.expr("2026-02-01")))))
                .dateRange()
                .buckets()
                .array()
                .getFirst()
                .docCount())
        .isEqualTo(1);
    assertThat(
            aggregateOffers(
                    a ->
                        a.geoDistance(
                            g -> g.field("location").origin(ORIGIN).ranges(r -> r.key("all"))))
                .geoDistance()
                .buckets()
                .array()
                .getFirst()
                .docCount())
        .isEqualTo(2);
  }

  private List<String> listOfferIds(Function<Query.Builder, ObjectBuilder<Query>> query)
      throws IOException {
    return searchOffers(s -> s.query(query)).hits().hits().stream().map(Hit::id).toList();
  }

  private Aggregate aggregateOffers(
      Function<Aggregation.Builder, ObjectBuilder<Aggregation>> aggregation) throws IOException {
    return searchOffers(s -> s.aggregations("result", aggregation)).aggregations().get("result");
  }

  private SearchResponse<Offer> searchOffers(
      Function<SearchRequest.Builder, SearchRequest.Builder> search) throws IOException {
    return getClient().search(s -> search.apply(s.index(OFFER_INDEX)), Offer.class);
  }
}
