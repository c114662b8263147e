package com.kavra.search.benchmark.workload;

import static java.util.stream.Collectors.joining;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The fields that some features need, beyond those of a {@link Listing}. */
public final class ExtraFields {
  /** Their definitions, by name. */
  public static final String PROPERTIES_JSON =
      """
      {"location":{"type":"geo_point"},"views":{"type":"long"},"name":{"type":"search_as_you_type"},\
      "variants":{"type":"nested","properties":{"color":{"type":"keyword"},"size":{"type":"integer"}}}}""";

  static final Pattern NAME_PATTERN = Pattern.compile("'(location|views|variants|name\\.)");
  static final int COLOR_COUNT = 12;
  static final int SIZE_COUNT = 20;

  private static final Zipf CITIES = new Zipf(1_000, 2);
  private static final double CITY_DEVIATION_DEGREES = 0.08;
  private static final int NAME_WORD_COUNT = 3;

  private ExtraFields() {}

  /**
   * Returns the JSON members of {@code listing}, each after a comma. One listing in five has
   * variants.
   */
  public static String formatMembers(Listing listing) {
    SplittableRandom random = new SplittableRandom(listing.number());
    StringBuilder json = new StringBuilder(",\"views\":0,\"location\":").append(drawPoint(random));
    json.append(",\"name\":\"")
        .append(new Text(listing.title().streamTermIds().limit(NAME_WORD_COUNT).toArray()));
    int variantCount = random.nextInt(5) == 0 ? random.nextInt(2, 7) : 0;
    return json
        + Stream.generate(
                () ->
                    "{\"color\":\"c"
                        + random.nextInt(COLOR_COUNT)
                        + "\",\"size\":"
                        + random.nextInt(SIZE_COUNT)
                        + "}")
            .limit(variantCount)
            .collect(joining(",", "\",\"variants\":[", "]"));
  }

  /** Returns a point in a city of an area the size of Europe, as {@code [longitude, latitude]}. */
  static String drawPoint(RandomGenerator random) {
    SplittableRandom city = new SplittableRandom(CITIES.drawRank(random));
    return "["
        + (float) random.nextGaussian(city.nextDouble(-10, 30), CITY_DEVIATION_DEGREES)
        + ","
        + (float) random.nextGaussian(city.nextDouble(36, 60), CITY_DEVIATION_DEGREES)
        + "]";
  }
}
