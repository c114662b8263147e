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
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
        .contains("\nFROM docker.io/", "USER " + set.findValue("fsGroup"));
  }

  @Test
  void onlyEvictionsWithinTheDisruptionBudgetReplacePods() {
    assertThat(
            KubernetesManifests.readResource("StatefulSet")
                .at("/spec/updateStrategy/type")
                .asString(""))
        .isEqualTo("OnDelete");
    assertThat(
            KubernetesManifests.readResource("PodDisruptionBudget")
                .at("/spec/maxUnavailable")
                .asInt())
        .isOne();
  }

  /** The fake kubectl returns one state for each poll, and records the evictions. */
  @Test
  void rolloutEvictsAReadyPodOnlyWhileAllAreAvailable(@TempDir Path directory) throws Exception {
    Files.write(
        directory.resolve("states"),
        List.of(
            "ns,2,1,old,3,3",
            "ns,2,2,new,3,2 kavra-0,u0,True kavra-1,u1,False kavra-2,u2,True",
            "ns,2,2,new,3,2 kavra-0,u0,True kavra-2,u2,True",
            "ns,2,2,new,3,3 kavra-0,u0,True kavra-2,u2,True",
            "ns,2,2,new,3,2 kavra-2,u2,True",
            "ns,2,2,new,3,3 kavra-2,u2,True",
            "ns,2,2,new,3,2",
            "ns,2,2,new,3,3"));
    Path kubectl =
        Files.writeString(
            directory.resolve("kubectl"),
            """
            #!/usr/bin/env bash
            set -e
            echo "$2" >>requests
            poll=$(grep -c statefulset requests) || exit 0
            read -r state pods < <(sed -n "${poll}p" states)
            case $2 in
              statefulset) echo "$state" ;;
              pods) echo "$pods" ;;
              --raw) cat >/dev/null; echo "$poll $3" >>evictions ;;
            esac
            """);
    assertThat(kubectl.toFile().setExecutable(true)).isTrue();
    ProcessBuilder rollout =
        new ProcessBuilder(
                ApiTarget.getProjectDirectory().resolve("bin/kubernetes-rollout").toString())
            .directory(directory.toFile())
            .redirectErrorStream(true);
    rollout.environment().put("PATH", directory + ":" + System.getenv("PATH"));
    rollout.environment().put("KAVRA_ROLLOUT_POLL_SECONDS", "0");

    Process process = rollout.start();

    assertThat(process.inputReader().readAllLines()).endsWith("All 3 pods run revision new");
    assertThat(process.waitFor()).isZero();
    assertThat(Files.readAllLines(directory.resolve("evictions")))
        .containsExactly(
            "2 /api/v1/namespaces/ns/pods/kavra-1/eviction",
            "4 /api/v1/namespaces/ns/pods/kavra-0/eviction",
            "6 /api/v1/namespaces/ns/pods/kavra-2/eviction");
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
