package com.kavra.search.model.geo;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.io.NumberInput;

/**
 * Reads a point in any of OpenSearch's forms. Invalid input throws {@link
 * IllegalArgumentException}. Ranges are not checked.
 */
public final class GeoPointParser {
  private static final Pattern WELL_KNOWN_TEXT = Pattern.compile("(?i)POINT\\s*+\\(([^)]*+)\\)");
  private static final Splitter SPACES = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
  private static final String GEOHASH_DIGITS = "0123456789bcdefghjkmnpqrstuvwxyz";
  private static final int GEOHASH_DIGIT_BITS = 5;
  private static final int MAX_GEOHASH_LENGTH = 12;
  private static final int MAX_TEXT_LENGTH = 256;

  private GeoPointParser() {}

  /**
   * Parses {@code lat,lon}, {@code POINT (lon lat)} or a geohash, which stands for its cell's
   * south-west corner. An altitude is ignored.
   */
  public static GeoPoint parsePoint(String text) {
    return parseCorner(text, /* isNorth= */ false, /* isEast= */ false);
  }

  /** Like {@link #parsePoint}, with any corner of a geohash's cell. */
  public static GeoPoint parseCorner(String text, boolean isNorth, boolean isEast) {
    checkArgument(
        text.length() <= MAX_TEXT_LENGTH,
        "a point may have at most %s characters",
        MAX_TEXT_LENGTH);
    Matcher wellKnownText = WELL_KNOWN_TEXT.matcher(text.trim());
    if (wellKnownText.matches()) {
      double[] coordinates = parseCoordinates(SPACES.splitToList(wellKnownText.group(1)));
      return new GeoPoint(coordinates[1], coordinates[0]);
    }
    if (text.contains(",")) {
      double[] coordinates = parseCoordinates(Splitter.on(',').splitToList(text));
      return new GeoPoint(coordinates[0], coordinates[1]);
    }
    return parseGeohash(text, isNorth, isEast);
  }

  /**
   * Consumes the value on which {@code parser} stands, and returns it as a text for {@link
   * #parsePoint}.
   */
  public static String readText(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject(parser);
      case START_ARRAY -> {
        parser.nextToken();
        yield readArrayElements(parser);
      }
      case VALUE_STRING -> parser.getString();
      default ->
          throw new IllegalArgumentException("expected a point as an object, an array or a string");
    };
  }

  /** Like {@link #readText}, for {@code [lon, lat]} with {@code parser} on its first element. */
  public static String readArrayElements(JsonParser parser) {
    List<String> numbers = new ArrayList<>();
    for (; parser.currentToken() != JsonToken.END_ARRAY; parser.nextToken()) {
      checkArgument(
          parser.currentToken().isNumeric() && numbers.size() < 3,
          "expected an array of two or three numbers");
      numbers.add(parser.getString());
    }
    double[] coordinates = parseCoordinates(numbers);
    return new GeoPoint(coordinates[1], coordinates[0]).toString();
  }

  /** Parses a finite number. */
  public static double parseNumber(String text) {
    String number = text.trim();
    double value =
        number.length() <= MAX_TEXT_LENGTH && NumberInput.looksLikeValidNumber(number)
            ? Double.parseDouble(number)
            : Double.NaN;
    checkArgument(
        Double.isFinite(value), "expected a number, got [%s]", Ascii.truncate(text, 40, "..."));
    return value;
  }

  private static String readObject(JsonParser parser) {
    Map<String, String> members = new HashMap<>();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      boolean isValid =
          switch (name) {
            case "lat", "lon" -> token.isNumeric() || token == JsonToken.VALUE_STRING;
            case "type", "geohash" -> token == JsonToken.VALUE_STRING;
            case "coordinates" -> token == JsonToken.START_ARRAY;
            default -> false;
          };
      checkArgument(
          isValid,
          "unknown member [%s] of a point, or a value of the wrong type",
          Ascii.truncate(name, 40, "..."));
      members.put(name, token.isScalarValue() ? parser.getString() : readText(parser));
    }
    String latitude = members.get("lat");
    String longitude = members.get("lon");
    String coordinates = members.get("coordinates");
    String geohash = members.get("geohash");
    if (members.size() == 2 && latitude != null && longitude != null) {
      return new GeoPoint(parseNumber(latitude), parseNumber(longitude)).toString();
    }
    if (members.size() == 2
        && coordinates != null
        && Ascii.equalsIgnoreCase(members.getOrDefault("type", ""), "Point")) {
      return coordinates;
    }
    if (members.size() == 1 && geohash != null) {
      return geohash;
    }
    throw new IllegalArgumentException(
        "expected [lat] and [lon], [type] Point and [coordinates], or [geohash], got "
            + new TreeSet<>(members.keySet()));
  }

  private static double[] parseCoordinates(List<String> numbers) {
    checkArgument(
        numbers.size() == 2 || numbers.size() == 3,
        "expected two or three coordinates, got %s",
        numbers.size());
    return numbers.stream().mapToDouble(GeoPointParser::parseNumber).toArray();
  }

  private static GeoPoint parseGeohash(String text, boolean isNorth, boolean isEast) {
    checkArgument(
        !text.isEmpty() && CharMatcher.anyOf(GEOHASH_DIGITS).matchesAllOf(text),
        "expected \"lat,lon\", \"POINT (lon lat)\" or a geohash");
    // Bits halve the longitude and the latitude in turn.
    double[] starts = {-180, -90};
    double[] sizes = {360, 180};
    for (int bit = 0;
        bit < Math.min(text.length(), MAX_GEOHASH_LENGTH) * GEOHASH_DIGIT_BITS;
        bit++) {
      int digit = GEOHASH_DIGITS.indexOf(text.charAt(bit / GEOHASH_DIGIT_BITS));
      sizes[bit % 2] /= 2;
      starts[bit % 2] +=
          sizes[bit % 2] * ((digit >> (GEOHASH_DIGIT_BITS - 1 - bit % GEOHASH_DIGIT_BITS)) & 1);
    }
    return new GeoPoint(starts[1] + (isNorth ? sizes[1] : 0), starts[0] + (isEast ? sizes[0] : 0));
  }
}
