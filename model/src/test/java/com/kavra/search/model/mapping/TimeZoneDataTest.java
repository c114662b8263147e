package com.kavra.search.model.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each replica parses a stored date itself, so the result must not depend on its JDK. */
final class TimeZoneDataTest {
  private static final String NEW_ZONE = "America/Added_By_An_Update";

  @Test
  @ExpectedToFail(
      value = "zone names are resolved by the JDK",
      withExceptions = AssertionError.class)
  void storedDateHasOneOutcomeBeforeAndAfterAnUpdateOfTheZones() {
    DateFormat format =
        DateFormat.forPattern(
            DateFormat.selectRules("strict_date_time_no_millis", FeatureVersion.LATEST));
    String text = "2026-03-05T07:08:09" + NEW_ZONE;
    boolean wasAccepted = format.matches(text);

    ZoneRulesProvider.registerProvider(new UpdatedZones());

    assertThat(format.matches(text)).isEqualTo(wasAccepted);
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
