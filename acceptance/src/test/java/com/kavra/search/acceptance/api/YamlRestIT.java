package com.kavra.search.acceptance.api;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.kavra.search.acceptance.api.YamlSuite.Case;
import com.kavra.search.model.NamePatterns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Runs OpenSearch's own YAML REST tests, except those that {@code yaml-exclusions.yml} lists. */
class YamlRestIT {
  private static final List<String> DIRECTORIES =
      List.of(
          "index",
          "create",
          "get",
          "mget",
          "exists",
          "delete",
          "update",
          "bulk",
          "count",
          "search",
          "msearch",
          "search.aggregation",
          "search.inner_hits",
          "suggest",
          "scroll",
          "pit",
          "indices.analyze");

  record Exclusions(List<String> adapted, List<Group> excluded) {}

  record Group(String reason, List<String> cases) {}

  private static YamlSuite suite;
  private static Exclusions exclusions;
  private static ApiTarget target;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    suite = YamlSuite.load(DIRECTORIES);
    exclusions =
        YamlSuite.YAML.readValue(
            YamlRestIT.class.getResourceAsStream("/api/yaml-exclusions.yml"), Exclusions.class);
    target = ApiTarget.open(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    target.close();
  }

  @TestFactory
  Stream<DynamicTest> passesEveryCaseInsideTheSubset() {
    return listApplicableCases()
        .filter(testCase -> findExclusion(testCase).isEmpty())
        .map(testCase -> dynamicTest(testCase.name(), () -> runCase(testCase)));
  }

  @Test
  void everyExclusionPatternMatchesACase() {
    assertThat(exclusions.excluded().stream().flatMap(group -> group.cases().stream()))
        .filteredOn(
            pattern ->
                listApplicableCases().noneMatch(testCase -> matchesAny(List.of(pattern), testCase)))
        .isEmpty();
  }

  @Test
  void documentedCountsAreCurrent() throws IOException {
    List<String> rows = new ArrayList<>();
    for (String directory : DIRECTORIES) {
      rows.add(
          formatCounts(
              directory,
              listApplicableCases()
                  .filter(testCase -> testCase.getDirectory().equals(directory))
                  .toList()));
    }
    rows.add(formatCounts("All", listApplicableCases().toList()));
    listApplicableCases()
        .flatMap(testCase -> findExclusion(testCase).stream())
        .collect(groupingBy(Group::reason, counting()))
        .forEach((reason, count) -> rows.add("| " + count + " | " + reason + " |"));

    assertThat(rows)
        .isSubsetOf(
            Files.readAllLines(
                ApiTarget.getProjectDirectory().resolve("docs/reference/compatibility.md")));
  }

  private static String formatCounts(String label, List<Case> cases) {
    List<Case> included =
        cases.stream().filter(testCase -> findExclusion(testCase).isEmpty()).toList();
    long adaptedCount =
        included.stream().filter(testCase -> matchesAny(exclusions.adapted(), testCase)).count();
    return "| %s | %d | %d | %d | %d |"
        .formatted(
            label,
            included.size() - adaptedCount,
            adaptedCount,
            cases.size() - included.size(),
            cases.size());
  }

  private static void runCase(Case testCase) {
    target.deleteAllIndices();
    YamlCaseRunner runner = new YamlCaseRunner(suite.apis(), target.client());
    assertThatCode(
            () ->
                runner.run(
                    matchesAny(exclusions.adapted(), testCase) ? testCase.adaptSetup() : testCase))
        .as(testCase.name())
        .doesNotThrowAnyException();
  }

  private static Stream<Case> listApplicableCases() {
    return suite.cases().stream().filter(testCase -> !testCase.isSkippedUpstream());
  }

  private static Optional<Group> findExclusion(Case testCase) {
    return exclusions.excluded().stream()
        .filter(group -> matchesAny(group.cases(), testCase))
        .findFirst();
  }

  private static boolean matchesAny(List<String> patterns, Case testCase) {
    return patterns.stream().anyMatch(pattern -> NamePatterns.matches(pattern, testCase.name()));
  }
}
