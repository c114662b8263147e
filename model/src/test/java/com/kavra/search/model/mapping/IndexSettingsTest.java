package com.kavra.search.model.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.codec.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  @Test
  void changeRemovesANullThatAnEarlierReleaseStored() {
    IndexSettings stored =
        new IndexSettings(new TreeMap<>(Map.of("index.codec", List.<String>of())));

    assertThat(stored.merge(parseSettings(FILTER))).isEqualTo(parseSettings(FILTER));
  }

  @Test
  void newIndexDropsTheGeneratedSettingsOfAClonedOpenSearchIndex() {
    String copied =
        """
        {"index.creation_date": "1799482343704", "index.number_of_shards": "2", "index.provided_name": "d",
         "index.replication.type": "DOCUMENT", "index.resize.source.name": "b", "index.uuid": "I0MNX7Ce",
         "index.routing.allocation.initial_recovery._id": null, "index.routing_partition_size": "1",
         "index.verified_before_close": "true", "index.version.created": "137267827"}""";

    assertThat(IndexSettings.parseForNewIndex(Json.MAPPER.readTree(copied)))
        .isEqualTo(parseSettings("{'number_of_shards': 2}"));
    assertThatThrownBy(() -> parseSettings("{'uuid': 'a'}")).hasMessageContaining("index.uuid");
  }

  private static IndexSettings parseSettings(String json) {
    return IndexSettings.parse(Json.MAPPER.readTree(json.replace('\'', '"')));
  }
}
