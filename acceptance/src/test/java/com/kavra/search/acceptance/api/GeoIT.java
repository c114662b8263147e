package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Doubles;
import com.kavra.search.model.geo.GeoPoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Searches by location. OpenSearch passes these tests too: see {@link ApiTarget}. */
final class GeoIT {
  /** Exceeds the rounding of a stored point, and the error of a distance near the antipode. */
  private static final double TOLERANCE_METERS = 0.5;

  private static final double EARTH_RADIUS_METERS = 6_371_008.7714;
  private static final List<GeoPoint> CENTERS =
      List.of(
          new GeoPoint(48.85, 2.35),
          new GeoPoint(90, 0),
          new GeoPoint(-90, 0),
          new GeoPoint(-17, 180),
          new GeoPoint(0, 0));
  private static final List<GeoPoint> POINTS = generatePoints(0, 600);

  private static ApiTarget target;

  @BeforeAll
  static void loadPoints(@TempDir Path directory) throws IOException {
    target = ApiTarget.open(directory, 3);
    createIndex("points", "{'type':'geo_point'}", POINTS.stream().map("'%s'"::formatted).toList());
  }

  @AfterAll
  static void stopCluster() {
    target.close();
  }

  @Test
  void everyFormGivesTheSamePoint() {
    List<String> forms =
        List.of(
            "{'lat':45,'lon':-67.5}",
            "{'lon':'-67.5','lat':'45'}",
            "[-67.5,45]",
            "'45,-67.5'",
            "' 45 , -67.5 '",
            "'POINT (-67.5 45)'",
            "'f8'",
            "{'geohash':'f8'}");
    List<String> storedForms =
        Stream.concat(
                forms.stream(),
                Stream.of(
                    "[-67.5,45,10]", "'45,-67.5,3'", "{'type':'Point','coordinates':[-67.5,45]}"))
            .toList();
    createIndex("forms", "{'type':'geo_point'}", storedForms);

    for (String form : forms) {
      assertThat(searchIds("forms", "{'geo_distance':{'distance':'10cm','at':%s}}".formatted(form)))
          .as(form)
          .hasSameSizeAs(storedForms);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "5",
        "true",
        "'a'",
        "'91,0'",
        "[181,0]",
        "[1]",
        "{'lat':1}",
        "{'lat':1,'lon':2,'x':{'y':[]}}",
        "'NaN,0'",
        "{}"
      })
  void invalidPointIsRefused(String value) {
    assertThat(
            target
                .client()
                .put("/points/_doc/invalid", quote("{'at':%s}".formatted(value)))
                .status())
        .isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'query':{'term':{'at':'1,2'}}",
        "'sort':'at'",
        "'aggs':{'a':{'terms':{'field':'at'}}}",
        "'query':{'geo_distance':{'distance':'1km','other':[1,2]}}",
        "'query':{'geo_distance':{'distance':'1parsec','at':[1,2]}}",
        "'query':{'geo_bounding_box':{'at':{'top_left':[0,0],'bottom_right':[1,1]}}}"
      })
  void invalidSearchIsRefused(String member) {
    assertThat(target.client().post("/points/_search", quote("{" + member + "}")).status())
        .isEqualTo(400);
  }

  @Test
  void malformedPointIsIgnoredOrNormalized() {
    createIndex(
        "lenient",
        "{'type':'geo_point','ignore_malformed':true}",
        List.of("'a'", "{'lat':100,'lon':10}", "{'lat':80}"));

    assertThat(searchIds("lenient", "{'geo_distance':{'distance':'1m','at':'80,-170'}}"))
        .containsExactly(1);
    assertThat(searchIds("lenient", "{'exists':{'field':'at'}}")).containsExactly(1);
  }

  @Test
  void circlesAndRingsHaveThePointsWithinTheirRadius() {
    SplittableRandom random = new SplittableRandom(1);
    for (GeoPoint center : generatePoints(2, 100)) {
      double radius = Math.pow(10, random.nextDouble(3, 7.4));
      List<Integer> inside =
          listPoints(point -> computeMeters(center, point) < radius - TOLERANCE_METERS);
      List<Integer> notOutside =
          listPoints(point -> computeMeters(center, point) < radius + TOLERANCE_METERS);
      JsonNode ring =
          search(
                  "points",
                  "'aggs':{'a':{'geo_distance':{'field':'at','origin':'%s','unit':'km','ranges':[{'to':%s}]}}}"
                      .formatted(center, radius / 1000))
              .at("/aggregations/a/buckets/0");

      assertThat(
              searchIds(
                  "points", "{'geo_distance':{'distance':%s,'at':'%s'}}".formatted(radius, center)))
          .as("%s m around %s", radius, center)
          .containsAll(inside)
          .isSubsetOf(notOutside);
      assertThat(ring.get("doc_count").asInt()).isBetween(inside.size(), notOutside.size());
      assertThat(ring.get("key").asString()).isEqualTo("*-" + radius / 1000);
      assertThat(ring.get("from").asDouble()).isZero();
    }
  }

  @Test
  void boxesHaveThePointsBetweenTheirEdges() {
    List<GeoPoint> corners = generatePoints(3, 101);
    for (int i = 1; i < corners.size(); i++) {
      double top = Math.max(corners.get(i - 1).latitude(), corners.get(i).latitude());
      double bottom = Math.min(corners.get(i - 1).latitude(), corners.get(i).latitude());
      double left = corners.get(i - 1).longitude();
      double right = corners.get(i).longitude();
      String box =
          List.of(
                  "'top':%s,'left':%s,'bottom':%s,'right':%s",
                  "'top_left':'%s,%s','bottom_right':'%s,%s'",
                  "'wkt':'BBOX (%2$s, %4$s, %1$s, %3$s)'")
              .get(i % 3)
              .formatted(top, left, bottom, right);

      assertThat(searchIds("points", "{'geo_bounding_box':{'at':{%s}}}".formatted(box)))
          .as(box)
          .isEqualTo(
              listPoints(
                  point ->
                      point.latitude() >= bottom
                          && point.latitude() <= top
                          && (point.longitude() - left + 360) % 360 <= (right - left + 360) % 360));
    }
  }

  @Test
  void pagesAreSortedByDistance() {
    for (GeoPoint origin : generatePoints(4, 20)) {
      String sort = "'size':15,'sort':{'_geo_distance':{'at':'%s'}}".formatted(origin);
      List<Double> distances = new ArrayList<>(listSortValues("points", sort));
      distances.addAll(
          listSortValues("points", sort + ",'search_after':[%s]".formatted(distances.getLast())));

      assertThat(Doubles.toArray(distances))
          .containsExactly(
              POINTS.stream()
                  .mapToDouble(point -> computeMeters(origin, point))
                  .sorted()
                  .limit(30)
                  .toArray(),
              Offset.offset(TOLERANCE_METERS));
    }
  }

  @ParameterizedTest
  @CsvSource({"asc, min, 1", "asc, max, 9", "asc, avg, 4", "desc, median, 2"})
  void modeCombinesDistancesAndAMissingPointIsInfinitelyFar(
      String order, String mode, int degrees) {
    createIndex(mode, "{'type':'geo_point'}", List.of("[[9,0],'0,1',{'lat':-2,'lon':0}]", "null"));
    List<Double> values =
        listSortValues(
            mode,
            "'sort':{'_geo_distance':{'at':[0,0],'order':'%s','mode':'%s'}}"
                .formatted(order, mode));
    List<Double> ascending = order.equals("asc") ? values : values.reversed();

    assertThat(ascending.getFirst())
        .isCloseTo(Math.toRadians(degrees) * EARTH_RADIUS_METERS, Offset.offset(TOLERANCE_METERS));
    assertThat(ascending.getLast()).isInfinite();
  }

  @Test
  void scoreDecaysWithDistance() {
    GeoPoint origin = CENTERS.get(3);
    JsonNode hits =
        search(
                "points",
                "'size':100,'query':{'function_score':{'exp':{'at':{'origin':{'lat':-17,'lon':180},'offset':'1km','scale':'50km'}}}}")
            .at("/hits/hits");

    assertThat(hits.valueStream().mapToDouble(hit -> hit.get("_score").asDouble()).toArray())
        .containsExactly(
            POINTS.stream()
                .mapToDouble(point -> computeMeters(origin, point))
                .sorted()
                .limit(100)
                .map(meters -> Math.pow(0.5, Math.max(0, meters - 1000) / 50_000))
                .toArray(),
            Offset.offset(1e-5));
  }

  private static void createIndex(String index, String definition, List<String> values) {
    target
        .client()
        .put("/" + index, quote("{'mappings':{'properties':{'at':%s}}}".formatted(definition)))
        .requireSuccess();
    String bulk =
        IntStream.range(0, values.size())
            .mapToObj(i -> "{'index':{'_id':'%d'}}\n{'at':%s}\n".formatted(i, values.get(i)))
            .collect(Collectors.joining());
    assertThat(
            target
                .client()
                .post("/" + index + "/_bulk?refresh=true", quote(bulk))
                .requireSuccess()
                .findValues("error"))
        .isEmpty();
  }

  private static JsonNode search(String index, String members) {
    return target
        .client()
        .post("/" + index + "/_search", quote("{" + members + "}"))
        .requireSuccess();
  }

  private static List<Integer> searchIds(String index, String query) {
    return search(index, "'size':1000,'query':" + query).findValuesAsString("_id").stream()
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }

  private static List<Double> listSortValues(String index, String members) {
    return search(index, members).findValues("sort").stream()
        .map(values -> Double.valueOf(values.get(0).asString()))
        .toList();
  }

  private static List<Integer> listPoints(Predicate<GeoPoint> predicate) {
    return IntStream.range(0, POINTS.size())
        .filter(i -> predicate.test(POINTS.get(i)))
        .boxed()
        .toList();
  }

  private static List<GeoPoint> generatePoints(long seed, int count) {
    SplittableRandom random = new SplittableRandom(seed);
    return random
        .ints(count, 0, CENTERS.size())
        .mapToObj(CENTERS::get)
        .map(
            center -> {
              double spread = Math.pow(10, random.nextDouble(-1.5, 1.5));
              return new GeoPoint(
                      center.latitude() + random.nextDouble(-spread, spread),
                      center.longitude() + random.nextDouble(-spread, spread))
                  .normalize();
            })
        .toList();
  }

  private static double computeMeters(GeoPoint from, GeoPoint to) {
    double haversine =
        Math.pow(Math.sin(Math.toRadians(to.latitude() - from.latitude()) / 2), 2)
            + Math.cos(Math.toRadians(from.latitude()))
                * Math.cos(Math.toRadians(to.latitude()))
                * Math.pow(Math.sin(Math.toRadians(to.longitude() - from.longitude()) / 2), 2);
    return 2 * EARTH_RADIUS_METERS * Math.asin(Math.min(1, Math.sqrt(haversine)));
  }

  private static String quote(String json) {
    return json.replace('\'', '"');
  }
}
