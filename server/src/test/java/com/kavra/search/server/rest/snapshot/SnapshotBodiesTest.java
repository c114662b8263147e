package com.kavra.search.server.rest.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.snapshot.RestoreOptions;
import com.kavra.search.model.codec.JsonCursor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotBodiesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'ignore_index_settings': ['index.analysis.filter.shop.*']}",
        "{'ignore_index_settings': 'index.analysis.filter.*.type'}",
        "{'ignore_index_settings': 'index.search.slowlog.*'}",
        "{'index_settings': {'index.similarity.shop.*': null}}"
      })
  void restoreRefusesToResetPattern(String body) {
    assertThatThrownBy(() -> parseRestore(body)).hasMessageContaining("reset by a pattern");
  }

  @Test
  void restoreResetsExactKey() {
    assertThat(
            parseRestore("{'ignore_index_settings': 'index.analysis.filter.shop.lenient'}")
                .settingChanges()
                .resetKeys())
        .containsExactly("index.analysis.filter.shop.lenient");
  }

  private static RestoreOptions parseRestore(String body) {
    return JsonCursor.parse(body.replace('\'', '"').getBytes(UTF_8), SnapshotBodies::readRestore);
  }
}
