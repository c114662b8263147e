package com.kavra.search.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.kavra.search.acceptance.api.ApiTarget;
import com.kavra.search.model.codec.Json;
import io.fabric8.kubernetes.api.model.ConfigMap;
import io.fabric8.kubernetes.api.model.HasMetadata;
import io.fabric8.kubernetes.api.model.Service;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.fabric8.kubernetes.api.model.policy.v1.PodDisruptionBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Checks the manifests against classes that are generated from the Kubernetes API schema. */
final class KubernetesManifestsTest {
  private static final ImmutableMap<String, Class<? extends HasMetadata>> TYPES_BY_KIND =
      Maps.uniqueIndex(
          List.of(ConfigMap.class, Service.class, PodDisruptionBudget.class, StatefulSet.class),
          Class::getSimpleName);

  @Test
  void everyFieldIsInTheSchema() throws IOException {
    assertThat(KubernetesManifests.readResources()).hasSize(5);
    for (JsonNode json : KubernetesManifests.readResources()) {
      HasMetadata resource = parseStrictly(json);
      assertThat(resource.getApiVersion())
          .isEqualTo(HasMetadata.getApiVersion(resource.getClass()));
    }
  }

  @Test
  void checkFindsAMisspeltField() {
    JsonNode json = KubernetesManifests.readResource("StatefulSet");
    json.withObject("/spec/template/spec/containers/0/readinessProbe").put("periodSecs", 1);

    assertThatThrownBy(() -> parseStrictly(json)).hasMessageContaining("periodSecs");
  }

  @Test
  void selectorsAndNamesAgree() throws IOException {
    JsonNode set = KubernetesManifests.readResource("StatefulSet").get("spec");
    JsonNode resources = Json.MAPPER.createArrayNode().addAll(KubernetesManifests.readResources());

    assertThat(resources.findValues("app")).containsOnly(set.at("/template/metadata/labels/app"));
    assertThat(resources)
        .filteredOn(resource -> resource.path("spec").has("clusterIP"))
        .extracting(service -> service.at("/metadata/name"))
        .containsExactly(set.get("serviceName"));
    assertThat(set.findValue("volumeMounts").valueStream().map(mount -> mount.get("name")))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(
                    set.findValue("volumes").valueStream(),
                    Stream.of(set.at("/volumeClaimTemplates/0/metadata")))
                .map(volume -> volume.get("name"))
                .toList());
    assertThat(Files.readString(ApiTarget.getProjectDirectory().resolve("config/Containerfile")))
        .contains("USER " + set.findValue("fsGroup"));
  }

  private static HasMetadata parseStrictly(JsonNode json) throws IOException {
    return new ObjectMapper()
        .setAnnotationIntrospector(
            new JacksonAnnotationIntrospector() {
              private static final long serialVersionUID = 1;

              @Override
              public Boolean hasAnySetter(Annotated member) {
                return false;
              }
            })
        .readValue(json.toString(), TYPES_BY_KIND.get(json.get("kind").asString()));
  }
}
