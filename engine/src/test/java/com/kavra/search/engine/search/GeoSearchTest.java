package com.kavra.search.engine.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.model.geo.GeoPoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.SloppyMath;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares searches by location with a model, before, while and after the column's index is built.
 */
class GeoSearchTest {
  private static final int DOCUMENT_COUNT = 16_384;

  /** A city, both poles, and both sides of the antimeridian. */
  private static final List<GeoPoint> CENTERS =
      List.of(
          new GeoPoint(52.5, 13.4),
          new GeoPoint(90, 0),
          new GeoPoint(-89.9, 100),
          new GeoPoint(0, 180),
          new GeoPoint(-17, -179.99));

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<List<GeoPoint>> pointsByDocument = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, 1", "0, 1", "0, 3"})
  void matchesTheModelDuringUpdates(int minPointCount, int maxPointCount, @TempDir Path directory)
      throws IOException {
    try (SearchFixture fixture =
        new SearchFixture(
            directory, "{\"at\": {\"type\": \"geo_point\"}}", "{}", DOCUMENT_COUNT / 2, 2)) {
      for (int i = 0; i < DOCUMENT_COUNT; i++) {
        pointsByDocument.add(
            Stream.generate(this::generatePoint)
                .limit(random.nextInt(minPointCount, maxPointCount + 1))
                .toList());
      }
      fixture.addDocuments(
          pointsByDocument.stream().map(GeoSearchTest::formatSource).toArray(String[]::new));
      fixture.finishLoad();
      for (int round = 0; round < 120; round++) {
        for (int i = 0; i < 8; i++) {
          int document = random.nextInt(DOCUMENT_COUNT);
          pointsByDocument.set(document, List.of(generatePoint()));
          fixture.updateDocument(document, formatSource(pointsByDocument.get(document)));
        }
        assertCircleMatches(fixture);
        assertBoxMatches(fixture);
        assertNearestFirst(fixture);
      }
      EngineSnapshot snapshot = fixture.createSnapshot();
      assertThat(snapshot.getLeaves().getFirst().getColumn("at").findLookupIndex()).isNotNull();
      snapshot.release();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'lat':-0.0000001,'lon':180}",
        "{'lon': 13.4, 'lat': 52.52}",
        "[-73.9857,40.7484]",
        "'1.5, 2'",
        "'POINT (2 -90)'"
      })
  void updateInPlaceKeepsTheLiteral(String literal, @TempDir Path directory) throws IOException {
    String patch = "{'at':%s}".formatted(literal).replace('\'', '"');
    try (SearchFixture fixture =
        new SearchFixture(directory, "{\"at\": {\"type\": \"geo_point\"}}", "{}")) {
      fixture.addDocuments("{\"at\":[ 1.123456789, 2 ]}");
      fixture.updateDocument(0, patch);

      EngineSnapshot snapshot = fixture.createSnapshot();
      Leaf leaf = snapshot.getLeaves().getFirst();
      assertThat(leaf.getMaxDocument()).isOne();
      assertThat(leaf.getSource(0)).asString(UTF_8).isEqualTo(patch);
      snapshot.release();
    }
  }

  private void assertCircleMatches(SearchFixture fixture) {
    GeoPoint center = generatePoint();
    double radiusMeters = Math.pow(10, random.nextDouble(1, 5));
    assertMatches(
        fixture,
        "{'geo_distance': {'distance': %s, 'at': '%s'}}".formatted(radiusMeters, center),
        point -> computeMeters(center, point) <= radiusMeters);
  }

  private void assertBoxMatches(SearchFixture fixture) {
    GeoPoint corner = generatePoint();
    double size = (double) (1 << random.nextInt(12)) / 128;
    double south = Math.min(corner.latitude(), 90 - size);
    double west = corner.longitude();
    GeoPoint northEast = roundPoint(new GeoPoint(Math.min(90, south + size), west + size));
    double east = northEast.longitude();
    assertMatches(
        fixture,
        "{'geo_bounding_box': {'at': {'bottom_left': '%s,%s', 'top_right': '%s'}}}"
            .formatted(south, west, northEast),
        point ->
            point.latitude() >= south
                && point.latitude() <= northEast.latitude()
                && (west <= east
                    ? point.longitude() >= west && point.longitude() <= east
                    : point.longitude() >= west || point.longitude() <= east));
  }

  private void assertMatches(SearchFixture fixture, String query, Predicate<GeoPoint> model) {
    assertThat(
            searchIds(fixture, "{'size': 10000, '_source': false, 'query': %s}".formatted(query))
                .sorted()
                .toArray())
        .as(query)
        .isEqualTo(
            IntStream.range(0, DOCUMENT_COUNT)
                .filter(document -> pointsByDocument.get(document).stream().anyMatch(model))
                .toArray());
  }

  private void assertNearestFirst(SearchFixture fixture) {
    GeoPoint origin = generatePoint();
    int size = random.nextInt(1, 40);
    IntToDoubleFunction distance =
        document ->
            pointsByDocument.get(document).stream()
                .mapToDouble(point -> computeMeters(origin, point))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    String body =
        "{'size': %d, 'sort': {'_geo_distance': {'at': '%s', 'unit': 'km'}}}"
            .formatted(size, origin);
    assertThat(searchIds(fixture, body).mapToDouble(distance).toArray())
        .as(body)
        .isEqualTo(
            IntStream.range(0, DOCUMENT_COUNT)
                .mapToDouble(distance)
                .sorted()
                .limit(size)
                .toArray());
  }

  private static IntStream searchIds(SearchFixture fixture, String body) {
    return fixture.search(body.replace('\'', '"')).listIds().stream().mapToInt(Integer::parseInt);
  }

  private GeoPoint generatePoint() {
    GeoPoint center = CENTERS.get(random.nextInt(CENTERS.size()));
    double spread = Math.pow(10, random.nextDouble(-3, 1));
    return roundPoint(
        new GeoPoint(
            center.latitude() + random.nextDouble(-spread, spread),
            center.longitude() + random.nextDouble(-spread, spread)));
  }

  private static GeoPoint roundPoint(GeoPoint point) {
    return GeoPoint.decode(point.normalize().encode());
  }

  private static double computeMeters(GeoPoint from, GeoPoint to) {
    return SloppyMath.haversinMeters(
        from.latitude(), from.longitude(), to.latitude(), to.longitude());
  }

  private static String formatSource(List<GeoPoint> points) {
    String values = points.stream().map("\"%s\""::formatted).collect(Collectors.joining(","));
    return (points.size() == 1 ? "{\"at\":%s}" : "{\"at\":[%s]}").formatted(values);
  }
}
