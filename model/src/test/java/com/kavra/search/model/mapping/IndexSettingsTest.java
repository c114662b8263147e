package com.kavra.search.model.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.codec.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IndexSettingsTest {
  private static final String FILTER = "{'analysis.filter.words.type': 'stop'}";
  private static final String STOP_WORDS = "{'analysis.filter.words.stopwords': %s}";

  @Test
  void emptyAnalysisListSurvivesOtherChanges() {
    IndexSettings settings =
        parseSettings(FILTER)
            .merge(parseSettings(STOP_WORDS.formatted("[]")))
            .merge(parseSettings("{'refresh_interval': '1s'}"));

    assertThat(settings.values()).containsEntry("index.analysis.filter.words.stopwords", List.of());
  }

  @Test
  void nullResetsAParameterInTheSettingsAndInTheAnalysis() {
    IndexSettings initial = parseSettings(FILTER);
    IndexSettings changed = initial.merge(parseSettings(STOP_WORDS.formatted("['a']")));
    IndexSettings reset = parseSettings(STOP_WORDS.formatted("null"));

    assertThat(changed.merge(reset)).isEqualTo(initial);
    assertThat(changed.getAnalysis().merge(reset)).isEqualTo(initial.getAnalysis());
  }

  private static IndexSettings parseSettings(String json) {
    return IndexSettings.parse(Json.MAPPER.readTree(json.replace('\'', '"')));
  }
}
