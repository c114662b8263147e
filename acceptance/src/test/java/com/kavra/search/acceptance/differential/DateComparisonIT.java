package com.kavra.search.acceptance.differential;

import static com.kavra.search.acceptance.differential.ComparedSystems.REFUSED;
import static com.kavra.search.acceptance.differential.ComparedSystems.toJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Compares every named date format, and date math across clock changes, with OpenSearch. */
@Tag("long")
final class DateComparisonIT {
  /** The names of OpenSearch 3.5, without {@code strict_}. */
  private static final List<String> FORMAT_NAMES =
      splitWords(
          """
          epoch_millis epoch_second epoch_micros iso8601 rfc3339_lenient date_optional_time
          date_optional_time_nanos basic_date basic_date_time basic_date_time_no_millis
          basic_ordinal_date basic_ordinal_date_time basic_ordinal_date_time_no_millis basic_time
          basic_time_no_millis basic_t_time basic_t_time_no_millis basic_week_date basic_week_date_time
          basic_week_date_time_no_millis date date_hour date_hour_minute date_hour_minute_second
          date_hour_minute_second_fraction date_hour_minute_second_millis date_time date_time_no_millis
          hour hour_minute hour_minute_second hour_minute_second_fraction hour_minute_second_millis
          ordinal_date ordinal_date_time ordinal_date_time_no_millis time time_no_millis t_time
          t_time_no_millis week_date week_date_time week_date_time_no_millis weekyear weekyear_week
          weekyear_week_day year year_month year_month_day""");

  private static final List<String> DAY_PATTERNS =
      splitWords("uuuu uuuu-MM uuuu-M uuuu-MM-dd uuuu-M-d uuuu-DDD uuuu-D uuuuMMdd");
  private static final List<String> TIME_PATTERNS =
      splitWords(
          """
          HH H HH:mm H:m HH:mm:ss H:m:s HH:mm:ss.S HH:mm:ss.SSS H:m:s.SSS HH:mm:ss.SSSSSSSSS
          HH:mm:ss,SSS HHmmss HHmmss.S HHmmss.SSS HHmmss.SSSSSS""");
  private static final List<String> ZONE_PATTERNS = List.of("", "XXX", "XX", "X", "VV");

  /** Their clocks have changed at midnight, by half an hour, by two hours or by a whole day. */
  private static final List<String> ZONES =
      splitWords(
          """
          Europe/Berlin America/New_York America/Sao_Paulo America/Havana America/St_Johns Asia/Beirut
          Australia/Lord_Howe Pacific/Apia Antarctica/Troll America/Asuncion Atlantic/Azores""");

  private static final List<String> OPERATORS = List.of("gte", "gt", "lt", "lte");
  private static final List<String> UNITS = splitWords("y M w d h H m s");
  private static final Pattern EXPLAINED_RANGE = Pattern.compile("\\[(-?\\d+) TO (-?\\d+)]");

  private ComparedSystems systems;

  @BeforeEach
  void startSystems(@TempDir Path directory) throws IOException {
    systems = ComparedSystems.start(directory);
    systems.createIndex(
        "compared-dates",
        "{'mappings': {'properties': {'at': {'type': 'date', 'format': 'epoch_millis'}}}}");
    // OpenSearch rewrites a range that has no value, or every value.
    systems.postToBoth(
        "/compared-dates/_doc/1?refresh", "{'at': [-9000000000000000, 9000000000000000]}");
  }

  @AfterEach
  void stopSystems() {
    if (systems != null) {
      systems.close();
    }
  }

  @Test
  void namedFormatsReadAndPrintTheSameDates() {
    List<String> formats = listSupportedFormats();
    assertThat(formats).hasSizeGreaterThan(30);
    for (String format : formats) {
      String index = "compared-" + format;
      systems.createIndex(
          index,
          "{'mappings': {'properties': {'at': {'type': 'date', 'format': '%s'}}}}"
              .formatted(format));
      List<String> texts = generateTexts();
      List<Object> actual = storeDates(systems.kavra, index, texts);
      List<Object> expected = storeDates(systems.openSearch, index, texts);
      for (int i = 0; i < texts.size(); i++) {
        if (expected.get(i) instanceof Long millis
            && actual.get(i).equals(REFUSED)
            && !hasFourDigitYear(millis)) {
          continue;
        }
        systems.recordOutcomes(format + " " + texts.get(i), actual.get(i), expected.get(i));
        if (!expected.get(i).equals(REFUSED) && !actual.get(i).equals(REFUSED)) {
          compareQueryBound(texts.get(i), format);
          // OpenSearch shifts an epoch time by the zone, and reads basic_date in UTC.
          compareBucketBounds(
              texts.get(i),
              format,
              format.startsWith("epoch_") || format.equals("basic_date")
                  ? "UTC"
                  : systems.chooseElement(ZONES));
        }
      }
      for (int i = 0; i < 10; i++) {
        comparePrintedDate(format);
      }
    }
    systems.assertNoDifference(1000);
  }

  @Test
  void dateMathGivesTheSameBoundsAcrossClockChanges() {
    for (int i = 0; i < 3000; i++) {
      ZoneId zone = ZoneId.of(systems.chooseElement(ZONES));
      String pattern =
          systems.chooseElement(
              List.of("uuuu-MM-dd", "uuuu-MM-dd'T'HH:mm", "uuuu-MM-dd'T'HH:mm:ss.SSSXXX"));
      // Another offset gives local times that the zone skips.
      ZoneId printedZone =
          systems.random.nextBoolean()
              ? zone
              : zone.getRules().getStandardOffset(Instant.parse("2011-01-01T00:00:00Z"));
      String anchor = formatInstant(chooseInstantNearClockChange(zone), pattern, printedZone);
      String operations =
          Stream.generate(
                  () ->
                      systems.chooseElement(List.of("/", "/", "+1", "-1", "+", "-2", "+24"))
                          + systems.chooseElement(UNITS))
              .limit(systems.random.nextInt(4))
              .collect(Collectors.joining());
      String bound = operations.isEmpty() ? anchor : anchor + "||" + operations;
      compareQueryBound(bound, "strict_date_optional_time");
      if (!pattern.endsWith("mm") || !isRepeatedAtOffsetZero(LocalDateTime.parse(anchor), zone)) {
        compareBucketBounds(bound, "strict_date_optional_time", zone.getId());
      }
    }
    systems.assertNoDifference(8000);
  }

  @Test
  void histogramsHaveTheSameBucketsAcrossClockChanges() {
    for (int i = 0; i < 600; i++) {
      ZoneId zone = ZoneId.of(systems.chooseElement(ZONES));
      Instant start = chooseInstantNearClockChange(zone).minus(Duration.ofHours(12));
      List<Long> dates =
          systems
              .random
              .longs(8, 0, 24 * 60)
              .mapToObj(minutes -> start.toEpochMilli() + minutes * 60_000)
              .toList();
      systems.postToBoth("/compared-dates/_doc/1?refresh", "{'at': %s}".formatted(dates));
      String interval =
          systems.chooseElement(
              List.of(
                  "'calendar_interval': 'hour'",
                  "'calendar_interval': 'day'",
                  "'calendar_interval': 'week'",
                  "'calendar_interval': 'month'",
                  "'fixed_interval': '90m'",
                  "'fixed_interval': '1d'"));
      String body =
          "{'size': 0, 'aggs': {'dates': {'date_histogram': {'field': 'at', 'format': 'strict_date_time', 'time_zone': '%s', %s}}}}"
              .formatted(zone, interval);
      systems.compareOutcomes(
          body + dates,
          client -> search(client, body, result -> result.at("/aggregations/dates/buckets")));
    }
    systems.assertNoDifference(550);
  }

  /** Requires a 400 for each name that is not supported. */
  private List<String> listSupportedFormats() {
    return FORMAT_NAMES.stream()
        .flatMap(name -> Stream.of(name, "strict_" + name))
        .filter(
            format -> {
              String body =
                  "{'docvalue_fields': [{'field': 'at', 'format': '%s'}], 'size': 0, 'query': {'range': {'at': {'gt': 'now', 'format': '%<s'}}}}"
                      .formatted(format);
              return Stream.of(systems.kavra, systems.openSearch)
                  .noneMatch(client -> search(client, body, _ -> true).equals(REFUSED));
            })
        .toList();
  }

  /** Returns a text of each shape that some format reads. */
  private List<String> generateTexts() {
    List<String> patterns = new ArrayList<>(DAY_PATTERNS);
    for (String time : TIME_PATTERNS) {
      patterns.add(time);
      for (String day : List.of("uuuu-MM-dd", "uuuu-M-d", "uuuuMMdd")) {
        ZONE_PATTERNS.forEach(zone -> patterns.add(day + "'T'" + time + zone));
      }
    }
    List<String> texts =
        new ArrayList<>(List.of("1772323200", "-1772323200", "1772323200.5", "1772323200123"));
    for (String pattern : patterns) {
      texts.add(
          formatInstant(
              chooseInstant(),
              pattern,
              ZoneId.of(systems.chooseElement(List.of("Z", "+02:00", "-03:30", "Europe/Berlin")))));
    }
    return texts;
  }

  /** Returns the milliseconds that each of {@code texts} is stored as, or its refusal. */
  private static List<Object> storeDates(RestClient client, String index, List<String> texts) {
    StringBuilder bulk = new StringBuilder();
    List<Object> outcomes = new ArrayList<>();
    for (String text : texts) {
      bulk.append("{'index': {'_id': '%d'}}\n{'at': '%s'}\n".formatted(outcomes.size(), text));
      outcomes.add(REFUSED);
    }
    client.post("/" + index + "/_bulk?refresh", toJson(bulk.toString())).requireSuccess();
    for (JsonNode hit :
        client
            .post("/" + index + "/_search", toJson("{'size': 1000, 'sort': 'at'}"))
            .requireSuccess()
            .at("/hits/hits")) {
      outcomes.set(Integer.parseInt(hit.get("_id").asString()), hit.at("/sort/0").asLong());
    }
    return outcomes;
  }

  /** Requires that a range has the last millisecond that OpenSearch's has, and not the next one. */
  private void compareQueryBound(String text, String format) {
    String operator = systems.chooseElement(OPERATORS);
    String range =
        "{'range': {'at': {'%s': '%s', 'format': '%s'}}}".formatted(operator, text, format);
    Matcher explained =
        EXPLAINED_RANGE.matcher(
            systems
                .openSearch
                .post("/compared-dates/_validate/query?explain", toJson("{'query': " + range + "}"))
                .requireSuccess()
                .at("/explanations/0/explanation")
                .asString(""));
    if (!explained.find()) {
      return;
    }
    boolean isLowerBound = operator.startsWith("g");
    long lastMillis = Long.parseLong(explained.group(isLowerBound ? 1 : 2));
    systems
        .kavra
        .post(
            "/compared-dates/_bulk",
            toJson(
                "{'index': {'_id': 'inside'}}\n{'at': %d}\n{'index': {'_id': 'outside'}}\n{'at': %d}\n"
                    .formatted(lastMillis, lastMillis + (isLowerBound ? -1 : 1))))
        .requireSuccess();
    systems.recordOutcomes(
        range + " to " + Instant.ofEpochMilli(lastMillis),
        search(
            systems.kavra,
            "{'query': %s, 'post_filter': {'ids': {'values': ['inside', 'outside']}}}"
                .formatted(range),
            result -> result.findValuesAsString("_id")),
        List.of("inside"));
  }

  /** Only aggregations take a time zone. */
  private void compareBucketBounds(String text, String format, String zone) {
    for (String aggregation :
        List.of(
            "'date_range': {%s, 'ranges': [{'from': '%s'}, {'to': '%<s'}]}",
            "'date_histogram': {%s, 'fixed_interval': '1ms', 'extended_bounds': {'min': '%s', 'max': '%<s'}}")) {
      String options = "'field': 'at', 'format': '%s', 'time_zone': '%s'".formatted(format, zone);
      String body =
          "{'size': 0, 'query': {'match_none': {}}, 'aggs': {'dates': {%s}}}"
              .formatted(aggregation.formatted(options, text));
      List<String> keys = aggregation.contains("ranges") ? List.of("from", "to") : List.of("key");
      systems.compareOutcomes(
          body,
          client ->
              search(
                  client,
                  body,
                  result ->
                      keys.stream()
                          .flatMap(key -> result.findValues(key).stream())
                          .map(JsonNode::asDouble)
                          .toList()));
    }
  }

  private static boolean hasFourDigitYear(long epochMillis) {
    return Range.closed(1000, 9999)
        .contains(Instant.ofEpochMilli(epochMillis).atZone(ZoneOffset.UTC).getYear());
  }

  /** OpenSearch reads such a time as its second occurrence, and any other as its first. */
  private static boolean isRepeatedAtOffsetZero(LocalDateTime time, ZoneId zone) {
    return zone.getRules().getValidOffsets(time).indexOf(ZoneOffset.UTC) == 1;
  }

  private void comparePrintedDate(String format) {
    // OpenSearch prints basic_date in UTC, a zone's name in date_time_no_millis, and a wrong
    // fraction of a negative epoch_second.
    String zone =
        systems.chooseElement(
            switch (format) {
              case "basic_date" -> List.of("UTC");
              case "date_time_no_millis" -> List.of("Z", "-03:30");
              default -> List.of("UTC", "Europe/Berlin", "-03:30");
            });
    long millis = chooseInstant().toEpochMilli();
    String body =
        "{'size': 0, 'query': {'match_none': {}}, 'aggs': {'dates': {'date_histogram': {'field': 'at', 'fixed_interval': '1ms', 'format': '%s', 'time_zone': '%s', 'extended_bounds': {'min': %d, 'max': %<d}}}}}"
            .formatted(format, zone, format.equals("epoch_second") ? Math.abs(millis) : millis);
    systems.compareOutcomes(
        body, client -> search(client, body, result -> result.findValuesAsString("key_as_string")));
  }

  private static Object search(RestClient client, String body, Function<JsonNode, Object> reader) {
    RestResponse response = client.post("/compared-dates/_search", toJson(body));
    return response.status() == 400 ? REFUSED : reader.apply(response.requireSuccess());
  }

  private Instant chooseInstant() {
    return Instant.ofEpochSecond(
        systems.random.nextLong(-600_000_000L, 2_500_000_000L),
        systems.random.nextInt(1_000_000_000));
  }

  private Instant chooseInstantNearClockChange(ZoneId zone) {
    Instant earlier =
        Instant.parse("2009-01-01T00:00:00Z").plus(Duration.ofDays(systems.random.nextInt(3000)));
    int maxQuarterCount = systems.random.nextBoolean() ? 8 : 120;
    return zone.getRules()
        .nextTransition(earlier)
        .getInstant()
        .plus(Duration.ofMinutes(15L * systems.random.nextInt(-maxQuarterCount, maxQuarterCount)));
  }

  private static String formatInstant(Instant instant, String pattern, ZoneId zone) {
    return DateTimeFormatter.ofPattern(pattern, Locale.ROOT).format(instant.atZone(zone));
  }

  private static List<String> splitWords(String text) {
    return Splitter.onPattern("\\s+").splitToList(text);
  }
}
