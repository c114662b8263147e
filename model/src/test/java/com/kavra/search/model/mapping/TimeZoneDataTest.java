package com.kavra.search.model.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.kavra.search.model.FeatureVersion;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each replica parses a stored date itself, so the result must not depend on its JDK. */
final class TimeZoneDataTest {
  private static final String NEW_ZONE = "America/Added_By_An_Update";
  private static final String LOCAL_TIME = "2026-03-05T07:08:09";

  @BeforeAll
  static void addZoneToTheJdk() {
    ZoneRulesProvider.registerProvider(new UpdatedZones());
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(
      strings = {
        "strict_date_time_no_millis",
        "date_time_no_millis",
        "date_optional_time",
        "strict_date_time",
        "epoch_second||uuuu-MM-dd'T'HH:mm:ssVV",
        "uuuu-MM-dd'T'HH:mm:ssz",
        "8uuuu-MM-dd'T'HH:mm:ssVV"
      })
  void zoneThatAnUpdateOfTheJdkAddsIsRefusedAsBefore(@Nullable String pattern) {
    DateFormat format = createFormat(pattern, FeatureVersion.LATEST);

    assertThat(format.parseMillis(LOCAL_TIME + "Europe/Paris", /* roundUp= */ false))
        .isEqualTo(Instant.parse("2026-03-05T06:08:09Z").toEpochMilli());
    assertThat(format.matches(LOCAL_TIME + NEW_ZONE)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a field of feature version 4 resolves zone names by the JDK",
      withExceptions = AssertionError.class)
  void fieldOfFeatureVersion4RefusesAZoneThatAnUpdateOfTheJdkAdds() {
    assertThat(createFormat(null, FeatureVersion.V4).matches(LOCAL_TIME + NEW_ZONE)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2021-03-28T02:30:00Europe/Paris",
        "2021-10-31T02:30:00Europe/Paris",
        "2018-11-04T00:00:00America/Sao_Paulo",
        "2011-12-30T12:00:00Pacific/Apia",
        "2021-01-01T00:00:00UTC",
        "2021-01-01T00:00:00GMT+05:30",
        "2021-01-01T00:00:00+02:00"
      })
  void gapsOverlapsAndFixedZonesHaveTheInstantsOfVersion4(String text) {
    assertThat(createFormat(null, FeatureVersion.LATEST).parseMillis(text, /* roundUp= */ false))
        .isEqualTo(createFormat(null, FeatureVersion.V4).parseMillis(text, /* roundUp= */ false));
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"strict_date_time_no_millis", "8uuuu-MM-dd'T'HH:mm:ssVV"})
  void searchResolvesZonesAsItsFieldDoes(@Nullable String pattern) {
    for (FeatureVersion version : List.of(FeatureVersion.V4, FeatureVersion.V5)) {
      FieldMapping field = createField(pattern, version);
      String aggregationPattern =
          field.options().selectSearchRules("uuuu-MM-dd'T'HH:mm:ssVV", FeatureVersion.V5);

      assertThat(
              List.of(
                  field.withSearchDateRules(FeatureVersion.V5).getDateFormat(),
                  DateFormat.forPattern(aggregationPattern)))
          .allSatisfy(
              format ->
                  assertThat(format.matches(LOCAL_TIME + NEW_ZONE))
                      .isEqualTo(version == FeatureVersion.V4));
    }
  }

  /** The JDK parses the names, so it must know each bundled one. */
  @Test
  void everyBundledZoneIsKnownToTheJdk() {
    assertThat(ZoneId.getAvailableZoneIds())
        .containsAll(
            Sets.difference(
                org.threeten.bp.ZoneId.getAvailableZoneIds(), BundledTimeZones.EXCLUDED_ZONE_IDS));
  }

  @Test
  void bundledDatabaseIsThatOfFeatureVersion5() {
    assertThat(org.threeten.bp.zone.ZoneRulesProvider.getVersions("Europe/Paris"))
        .containsOnlyKeys("2026egtz");
  }

  private static DateFormat createFormat(@Nullable String pattern, FeatureVersion version) {
    return createField(pattern, version).getDateFormat();
  }

  private static FieldMapping createField(@Nullable String pattern, FeatureVersion version) {
    FieldOptions options =
        pattern == null ? FieldOptions.DEFAULTS : FieldOptions.DEFAULTS.withFormat(pattern);
    return new FieldMapping(0, "day", FieldType.DATE, options, null).withDateRules(version);
  }

  private static final class UpdatedZones extends ZoneRulesProvider {
    private static final ZoneRules RULES = ZoneOffset.ofHours(-3).getRules();

    @Override
    protected Set<String> provideZoneIds() {
      return Set.of(NEW_ZONE);
    }

    @Override
    protected ZoneRules provideRules(String zoneId, boolean forCaching) {
      return RULES;
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
      return new TreeMap<>(Map.of("1", RULES));
    }
  }
}
