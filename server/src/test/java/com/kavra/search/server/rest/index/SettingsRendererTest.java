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
