package com.kavra.search.server.rest.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SettingsRendererTest {
  @Test
  void listOfOneElementKeepsItsMeaningInACopyOfTheIndex() {
    String filters =
        """
        {"a": {"type": "stop", "stopwords": ["1,5"]}, "b": {"type": "stop", "stopwords": "_german_"},
         "c": {"type": "keep", "keep_words": ["red"]}}""";
    IndexSettings settings =
        IndexSettings.parse(Json.MAPPER.readTree("{\"analysis.filter\": " + filters + "}"));
    IndexMetadata index =
        IndexMetadata.create(new IndexId(1), "products", 0, settings, Mapping.EMPTY);

    assertThat(SettingsRenderer.render(index, /* isFlat= */ false).at("/index/analysis/filter"))
        .isEqualTo(Json.MAPPER.readTree(filters));
  }

  @Test
  void rendersASettingWhoseKeyExtendsThatOfAnother() {
    IndexSettings settings =
        IndexSettings.parse(Json.MAPPER.readTree("{\"translog.a\": 1, \"translog.a.b\": 2}"));
    IndexMetadata index =
        IndexMetadata.create(
            IndexId.generate(new SplittableRandom(1)), "products", 0, settings, Mapping.EMPTY);

    assertThat(SettingsRenderer.render(index, /* isFlat= */ false).at("/index/translog"))
        .hasToString("{\"a\":\"1\",\"a.b\":\"2\"}");
  }
}
