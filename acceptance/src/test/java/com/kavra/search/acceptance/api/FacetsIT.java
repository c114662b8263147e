package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Composite, percentiles and date range aggregations. OpenSearch passes these tests too, except
 * that of incompatible field types: see {@link ApiTarget}.
 */
final class FacetsIT {
  private static final long DAY_MILLIS = 86_400_000;

  /** A listing has no, one or two tags. */
  private record Listing(List<String> tags, int price, long created, boolean sold) {}

  /** {@code tag} is empty for a listing without one. */
  private record Key(String tag, double priceBand) {}

  private static final List<Listing> LISTINGS = generateListings();
  private static ApiTarget target;

  @BeforeAll
  static void loadListings(@TempDir Path directory) throws IOException {
    target = ApiTarget.open(directory, 1);
    for (String index : List.of("facets-0", "facets-1")) {
      target
          .client()
          .put(
              "/" + index,
              quote(
                  "{'mappings':{'properties':{'tags':{'type':'keyword'},'price':{'type':'integer'},'created':{'type':'date'},'sold':{'type':'boolean'}}}}"))
          .requireSuccess();
    }
    for (List<Listing> batch : Lists.partition(LISTINGS, 100)) {
      String bulk =
          batch.stream()
              .map(
                  listing ->
                      quote("{'index':{'_index':'facets-%d'}}\n").formatted(listing.price % 2)
                          + Json.MAPPER.writeValueAsString(listing)
                          + "\n")
              .collect(Collectors.joining());
      assertThat(
              target
                  .client()
                  .post("/_bulk?refresh=true", bulk)
                  .requireSuccess()
                  .findValues("error"))
          .isEmpty();
    }
  }

  @AfterAll
  static void stopCluster() {
    target.close();
  }

  @ParameterizedTest
  @CsvSource({"asc, asc, 7", "desc, asc, 1", "asc, desc, 1000"})
  void compositePagesListEachCombinationOnce(String tagOrder, String priceOrder, int size) {
    Comparator<Key> byTag = Comparator.comparing(Key::tag);
    Comparator<Key> byPrice = Comparator.comparingDouble(Key::priceBand);
    SortedMap<Key, IntSummaryStatistics> expected =
        new TreeMap<>(
            (tagOrder.equals("asc") ? byTag : byTag.reversed())
                .thenComparing(priceOrder.equals("asc") ? byPrice : byPrice.reversed()));
    for (Listing listing : LISTINGS) {
      for (String tag : listing.tags.isEmpty() ? Set.of("") : Set.copyOf(listing.tags)) {
        expected
            .computeIfAbsent(
                new Key(tag, listing.price - listing.price % 250), _ -> new IntSummaryStatistics())
            .accept(listing.price);
      }
    }
    String request =
        "'composite':{'size':%d,'sources':[{'tag':{'terms':{'field':'tags','order':'%s','missing_bucket':true}}},{'band':{'histogram':{'field':'price','interval':250,'order':'%s'}}}]%s}%s";

    for (String children : List.of("", ",'aggs':{'sum':{'sum':{'field':'price'}}}")) {
      List<JsonNode> buckets = new ArrayList<>();
      for (JsonNode page = aggregate(request.formatted(size, tagOrder, priceOrder, "", children));
          page.has("after_key");
          page =
              aggregate(
                  request.formatted(
                      size, tagOrder, priceOrder, ",'after':" + page.get("after_key"), children))) {
        page.get("buckets").forEach(buckets::add);
      }

      assertThat(buckets)
          .map(
              bucket ->
                  new Key(
                      bucket.at("/key/tag").isNull() ? "" : bucket.at("/key/tag").asString(),
                      bucket.at("/key/band").asDouble()))
          .isEqualTo(List.copyOf(expected.keySet()));
      assertThat(buckets)
          .map(bucket -> bucket.at(children.isEmpty() ? "/doc_count" : "/sum/value").asLong())
          .isEqualTo(
              expected.values().stream()
                  .map(prices -> children.isEmpty() ? prices.getCount() : prices.getSum())
                  .toList());
    }
  }

  @Test
  void compositeKeysHaveTheirSourcesTypesAndFormats() {
    JsonNode page =
        aggregate(
            "'composite':{'size':1,'after':{'sold':true,'day':'1970-01-02'},'sources':[{'sold':{'terms':{'field':'sold'}}},{'day':{'date_histogram':{'field':'created','calendar_interval':'day','format':'yyyy-MM-dd','time_zone':'+01:00'}}}]}");

    assertThat(page.get("after_key")).hasToString(quote("{'sold':true,'day':'1970-01-03'}"));
  }

  @Test
  void percentilesAreThoseOfTheSortedValues() {
    int[] prices = LISTINGS.stream().mapToInt(Listing::price).sorted().toArray();
    JsonNode values =
        aggregate("'percentiles':{'field':'price','percents':[100,50,0]}").get("values");

    assertThat(values.propertyNames()).containsExactly("0.0", "50.0", "100.0");
    assertThat(values.get("0.0").asDouble()).isEqualTo(prices[0]);
    assertThat(values.get("50.0").asDouble()).isBetween((double) prices[148], (double) prices[152]);
    assertThat(values.get("100.0").asDouble()).isEqualTo(prices[prices.length - 1]);
    assertThat(aggregate("'percentiles':{'field':'unmapped','percents':[50],'keyed':false}"))
        .hasToString(quote("{'values':[{'key':50.0,'value':null}]}"));
  }

  @Test
  void percentilesOfSkewedDatesHaveTheirRanks() {
    Random random = new Random(1);
    long startMillis = 1_700_000_000_000L;
    long[] dates =
        IntStream.range(0, 30_000)
            .mapToLong(
                number ->
                    number % 10 < 7
                        ? startMillis + random.nextLong(DAY_MILLIS)
                        : random.nextLong(startMillis))
            .toArray();
    String definition =
        "{'settings':{'number_of_shards':2},'mappings':{'properties':{'created':{'type':'date'},'kind':{'type':'keyword'}}}}";
    target.client().put("/skewed", quote(definition)).requireSuccess();
    String bulk =
        Arrays.stream(dates)
            .mapToObj(
                date ->
                    quote("{'index':{'_id':'%d'}}\n{'created':%d,'kind':'a'}\n")
                        .formatted(date, date))
            .collect(Collectors.joining());
    assertThat(
            target
                .client()
                .post("/skewed/_bulk?refresh=true", bulk)
                .requireSuccess()
                .findValues("error"))
        .isEmpty();
    String search =
        "{'size':0,'aggs':{'kinds':{'terms':{'field':'kind'},'aggs':{'dates':{'percentiles':{'field':'created','percents':[50,75,95]}}}}}}";

    JsonNode values =
        target
            .client()
            .post("/skewed/_search", quote(search))
            .requireSuccess()
            .at("/aggregations/kinds/buckets/0/dates/values");

    Arrays.sort(dates);
    for (int percent : new int[] {50, 75, 95}) {
      assertThat(values.get(percent + ".0").asLong())
          .isBetween(
              dates[(percent - 2) * dates.length / 100], dates[(percent + 2) * dates.length / 100]);
    }
  }

  @Test
  void hdrPercentileBetweenTwoValuesIsTheLowerOne() {
    int[] prices = LISTINGS.stream().mapToInt(Listing::price).sorted().toArray();

    JsonNode values =
        aggregate("'percentiles':{'field':'price','percents':[25,50,75],'hdr':{}}").get("values");

    assertThat(values.valueStream().map(value -> (int) value.asDouble()))
        .containsExactly(prices[74], prices[149], prices[224]);
  }

  @Test
  void dateRangesUseDateMathInTheirZoneAndFormat() {
    long boundMillis = 3 * DAY_MILLIS - 3_600_000;
    long earlierCount = LISTINGS.stream().filter(listing -> listing.created < boundMillis).count();

    JsonNode buckets =
        aggregate(
                "'date_range':{'field':'created','format':'dd.MM.yyyy','time_zone':'+01:00','ranges':[{'key':'later','from':'04.01.1970','to':'now'},{'to':'02.01.1970||+2d'}]}")
            .get("buckets");

    assertThat(buckets.get(0))
        .hasToString(
            quote("{'key':'*-04.01.1970','to':%s,'to_as_string':'04.01.1970','doc_count':%d}")
                .formatted((double) boundMillis, earlierCount));
    assertThat(buckets.get(1).get("doc_count").asLong()).isEqualTo(LISTINGS.size() - earlierCount);
  }

  @ParameterizedTest
  @CsvSource({"epoch_second, 259200", "yyyyMMdd, 19700104", "epoch_millis, 259200000"})
  void dateRangeParsesNumericBoundWithFormat(String format, long bound) {
    JsonNode bucket =
        aggregate(
                "'date_range':{'field':'created','format':'%s','ranges':[{'to':%d}]}"
                    .formatted(format, bound))
            .at("/buckets/0");

    assertThat(bucket.get("to").asLong()).isEqualTo(3 * DAY_MILLIS);
    assertThat(bucket.get("doc_count").asLong())
        .isEqualTo(LISTINGS.stream().filter(listing -> listing.created < 3 * DAY_MILLIS).count());
  }

  @Test
  void dateRangeOfNumericFieldDoesNotParseBoundAsYear() {
    JsonNode bucket =
        aggregate("'date_range':{'field':'price','ranges':[{'to':1900}]}").at("/buckets/0");

    assertThat(bucket.get("doc_count").asLong()).isEqualTo(LISTINGS.size());
  }

  @ParameterizedTest
  @CsvSource({"keyword, long", "boolean, long", "keyword, boolean"})
  void compositeRefusesIncompatibleFieldTypes(String firstType, String secondType) {
    String prefix = "/mixed-" + firstType + "-" + secondType + "-";
    for (String type : List.of(firstType, secondType)) {
      target
          .client()
          .put(prefix + type, quote("{'mappings':{'properties':{'f':{'type':'" + type + "'}}}}"))
          .requireSuccess();
      target
          .client()
          .put(
              prefix + type + "/_doc/1?refresh=true",
              quote(type.equals("boolean") ? "{'f':true}" : "{'f':3}"))
          .requireSuccess();
    }

    RestResponse response =
        target
            .client()
            .post(
                prefix + "*/_search",
                quote(
                    "{'aggs':{'a':{'composite':{'size':1,'sources':[{'s':{'terms':{'field':'f'}}}]}}}}"));

    assertThat(response.status()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'percentiles':{'field':'tags'}",
        "'percentiles':{'field':'price','percents':[101]}",
        "'date_range':{'field':'created','ranges':[{'to':'soon'}]}",
        "'composite':{'sources':[{'p':{'terms':{'field':'price'}}}],'after':{'q':1}}",
        "'terms':{'field':'tags'},'aggs':{'b':{'composite':{'sources':[{'p':{'terms':{'field':'price'}}}]}}}"
      })
  void invalidAggregationIsRefused(String definition) {
    assertThat(sendAggregation(definition).status()).isEqualTo(400);
  }

  private static JsonNode aggregate(String definition) {
    return sendAggregation(definition).requireSuccess().at("/aggregations/a");
  }

  private static RestResponse sendAggregation(String definition) {
    return target
        .client()
        .post("/facets-*/_search", quote("{'size':0,'aggs':{'a':{" + definition + "}}}"));
  }

  private static List<Listing> generateListings() {
    SplittableRandom random = new SplittableRandom(1);
    return Stream.generate(
            () ->
                new Listing(
                    random.ints(random.nextInt(3), 0, 30).mapToObj(number -> "t" + number).toList(),
                    random.nextInt(1000),
                    random.nextLong(7 * DAY_MILLIS),
                    random.nextBoolean()))
        .limit(300)
        .toList();
  }

  private static String quote(String json) {
    return json.replace('\'', '"');
  }
}
