package com.kavra.search.cluster.controller;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexTemplate;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingUpdate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ControllerRequestTest {
  @Test
  void snapshotOfALaterVersionIsRefusedBeforeFinalization() {
    IndexMetadata index =
        IndexMetadata.create(new IndexId(1), "listings", 0, IndexSettings.DEFAULTS, Mapping.EMPTY);

    assertNeedsVersion4(createRestore(index.withFeatureVersion(FeatureVersion.V4)));
  }

  /** A node of release 0.5.0 could create no index from such a template. */
  @Test
  void templateWithASettingOfVersion6IsRefusedBeforeFinalization() {
    byte[] json =
        "{\"index_patterns\": [\"a*\"], \"settings\": {\"gc_deletes\": \"1d\"}}".getBytes(UTF_8);
    IndexTemplate.Key key = new IndexTemplate.Key(IndexTemplate.Kind.LEGACY, "a");
    ControllerRequest request =
        new ControllerRequest.PutTemplate(
            JsonCursor.parse(json, cursor -> IndexTemplate.read(cursor, key)), false);

    request.checkSupportedBy(FeatureVersion.V6);
    assertThatThrownBy(() -> request.checkSupportedBy(FeatureVersion.V5))
        .hasMessageContaining("needs feature version 6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'properties': {'a': {'type': 'search_as_you_type'}}}",
        "{'properties': {'a': {'type': 'geo_point'}}}",
        "{'dynamic_templates': [{'a': {'match': 'a*', 'mapping': {'type': 'search_as_you_type'}}}]}"
      })
  void mappingIsRefusedBeforeFinalization(String json) {
    MappingUpdate update = MappingUpdate.parse(Json.MAPPER.readTree(json.replace('\'', '"')));
    IndexMetadata index =
        IndexMetadata.create(
                new IndexId(1),
                "listings",
                0,
                IndexSettings.parse(Json.MAPPER.createObjectNode()),
                update.mapping())
            .withFeatureVersion(FeatureVersion.V4);

    assertNeedsVersion4(new ControllerRequest.PutMapping("listings", update));
    assertNeedsVersion4(new ControllerRequest.CreateIndex(index, List.of(), 0));
    assertNeedsVersion4(createRestore(index));
    assertNeedsVersion4(new ControllerRequest.AutoCreateIndex(index, List.of(), 0));
    assertNeedsVersion4(new ControllerRequest.AddDynamicFields(index.id(), 1, update.mapping()));
  }

  private static void assertNeedsVersion4(ControllerRequest request) {
    request.checkSupportedBy(FeatureVersion.V4);
    assertThatThrownBy(() -> request.checkSupportedBy(FeatureVersion.V3))
        .hasMessageContaining("needs feature version 4");
  }

  private static ControllerRequest createRestore(IndexMetadata index) {
    return new ControllerRequest.StartSnapshotJob(
        new SnapshotJob(
            "job",
            new RepositoryInfo("backups", new TreeMap<>(Map.of("location", "backups"))),
            "first",
            0,
            new SnapshotJob.Restore(
                "id", List.of(new SnapshotJob.RestoredIndex(index.name(), index, List.of()))),
            null,
            /* resumeCount= */ 0));
  }
}
