package com.kavra.search.model.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.kavra.search.model.codec.Json;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class FieldMappingTest {
  private static final long NOW_MILLIS = Instant.parse("2026-03-18T10:30:00Z").toEpochMilli();

  @ParameterizedTest
  @EnumSource(names = {"LONG", "INTEGER", "DOUBLE", "FLOAT"})
  void encodingKeepsOrderAndValue(FieldType type) {
    FieldMapping field = createField(type);
    var encoded = Stream.of("-1e6", "-2", "0", "1", "4096").map(field::encodeValue).toList();
    assertThat(encoded).isSorted();
    assertThat(encoded.stream().map(field::decodeValue)).containsExactly(-1e6, -2d, 0d, 1d, 4096d);
  }

  @ParameterizedTest
  @CsvSource({
    "INTEGER, 2147483648",
    "LONG, 1e-999999999",
    "LONG, twelve",
    "FLOAT, 1e39",
    "DOUBLE, NaN",
    "BOOLEAN, yes",
    "DATE, 2026-02-30"
  })
  void refusesValuesOutsideTheType(FieldType type, String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> createField(type).encodeValue(text));
  }

  @Test
  void roundsFractionalBoundsInward() {
    FieldMapping field = createField(FieldType.INTEGER);
    assertThat(field.encodeRange("1.5", true, "4", false, 0)).isEqualTo(new EncodedRange(2, 3));
    assertThat(field.encodeRange("1.5", true, "1.5", true, 0).isEmpty()).isTrue();
    assertThat(field.encodeRange("1e30", true, null, true, 0).isEmpty()).isTrue();
  }

  @Test
  void roundsScaledFloatBoundsLikeValues() {
    String definition =
        "{\"properties\": {\"p\": {\"type\": \"scaled_float\", \"scaling_factor\": 100}}}";
    FieldMapping field = MappingParser.parse(Json.MAPPER.readTree(definition)).findField("p");
    assertThat(field.encodeRange("19.991", true, "19.991", true, 0))
        .isEqualTo(new EncodedRange(1999, 1999));
  }

  @ParameterizedTest
  @CsvSource({
    "2026-03-18, 2026-03-18T00:00:00Z, 2026-03-18T23:59:59.999Z",
    "2026-03-18T10:30+02:00, 2026-03-18T08:30:00Z, 2026-03-18T08:30:59.999Z",
    "2026-03-18T10:30:15.25Z, 2026-03-18T10:30:15.250Z, 2026-03-18T10:30:15.250Z",
    "1773829800000, 2026-03-18T10:30:00Z, 2026-03-18T10:30:00Z",
    "now-1M/w, 2026-02-16T00:00:00Z, 2026-02-22T23:59:59.999Z",
    "2026-01-31||+1M, 2026-02-28T00:00:00Z, 2026-02-28T00:00:00Z"
  })
  void inclusiveDateBoundsCoverTheWholeUnit(String text, Instant first, Instant last) {
    assertThat(createField(FieldType.DATE).encodeRange(text, true, text, true, NOW_MILLIS))
        .isEqualTo(new EncodedRange(first.toEpochMilli(), last.toEpochMilli()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          yyyy-DDD                  | 2026-074                  | 2026-03-15T00:00:00Z
          yyyyDDD HH                | 2024366 10                | 2024-12-31T10:00:00Z
          yyyy-MM-dd hh:mm a        | 2026-03-15 03:30 PM       | 2026-03-15T15:30:00Z
          epoch_second              | 1773570600.5              | 2026-03-15T10:30:00.500Z
          epoch_second              | 1.7735706005E9            | 2026-03-15T10:30:00.500Z
          epoch_millis              | 1773570600500.75          | 2026-03-15T10:30:00.500Z
          date                      | 2026-3-5                  | 2026-03-05T00:00:00Z
          date_optional_time        | 2026-3-5T1:2:3            | 2026-03-05T01:02:03Z
          date_time_no_millis       | 2026-03-05T01:02:03+0100  | 2026-03-05T00:02:03Z
          strict_date_optional_time | 2026-03-05T01:02:03,5Z    | 2026-03-05T01:02:03.500Z
          """)
  void dateUsesEveryPartOfItsText(String pattern, String text, Instant expected) {
    DateFormat format = DateFormat.forPattern(DateFormat.checkPattern(pattern));
    assertThat(format.parseMillis(text, false)).isEqualTo(expected.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource({"1775001599999, 1775001599.999", "10, 0.01", "10000, 10", "0, 0", "-1, -0.001"})
  void epochSecondHasAFractionInResponsesButNotInStoredLiterals(long millis, String expected) {
    DateFormat format = DateFormat.forPattern("epoch_second");

    assertThat(format.formatMillis(millis, ZoneOffset.UTC)).isEqualTo(expected);
    assertThat(format.parseMillis(expected, false)).isEqualTo(millis);
    assertThat(format.formatMillis(millis)).isEqualTo(Long.toString(Math.floorDiv(millis, 1000)));
  }

  @ParameterizedTest
  @CsvSource({
    "YYYY-MM-dd, week-based year",
    "epoch_millis||yyyy-MM-DD, day of the year",
    "yyyy-mm-dd, [m] is the minute",
    "yyyy-MM-dd hh:mm, AM or PM",
    "yyyy-MM-dd HH:MM:ss, needs the minute",
    "yyyy-MM-dd HH:mm:SS, fraction of a second",
    "yyyy-ww, needs the day",
    "yyyy-Q, needs the month"
  })
  void refusesNewDatePatternThatIgnoresAPartButStillOpensAStoredOne(String pattern, String reason) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DateFormat.checkPattern(pattern))
        .withMessageContaining(reason);
    DateFormat stored = DateFormat.forPattern(pattern);
    assertThat(stored.matches(stored.formatMillis(NOW_MILLIS))).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"LONG", "INTEGER", "DOUBLE", "FLOAT", "SCALED_FLOAT"})
  void ignoresWhitespaceAroundANumber(FieldType type) {
    FieldMapping field = createField(type);
    assertThat(Stream.of("5 ", "\t5", "+5", "5.").map(field::encodeValue))
        .containsOnly(field.encodeValue("5"));
  }

  private static FieldMapping createField(FieldType type) {
    return new FieldMapping(0, "field", type, FieldOptions.DEFAULTS, null);
  }

  @Test
  void onlyNewMappingReadsWeekDates() {
    FieldOptions stored = FieldOptions.DEFAULTS.withFormat("YYYY-'W'ww");
    FieldOptions created =
        Json.MAPPER.readValue(
            Json.MAPPER.writeValueAsString(stored.withWeekDates()), FieldOptions.class);
    assertThat(new FieldMapping(0, "week", FieldType.DATE, created, null).encodeValue("2026-W01"))
        .isEqualTo(Instant.parse("2025-12-29T00:00:00Z").toEpochMilli());
    assertThat(new FieldMapping(0, "week", FieldType.DATE, stored, null).encodeValue("2026-W01"))
        .isZero();
    assertThat(stored.tryUpdate(created)).isEqualTo(stored);
  }
}
