package com.kavra.search.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The importer's counts agree with the index when requests fail. */
final class ImportFailureTest extends ImportTestCase {
  @Test
  void resendsARowWithAnIdAfterAnUnknownOutcome() throws IOException {
    server.queueItemStatuses("1", 500);

    assertThat(runImport(writeFile("a.jsonl", "{\"id\":1}"))).isZero();
    assertThat(server.getDocuments()).containsOnlyKeys("1");
  }

  @Test
  void countsARowWithoutAnIdAsUnknown() throws IOException {
    server.queueItemStatuses("{\"n\":1}", 500);

    assertThat(runCommand(List.of(writeFile("a.jsonl", "{\"n\":1}\n{\"n\":2}").toString())))
        .isOne();
    assertThat(messages.toString())
        .contains(
            "Stored 1 rows in listings, rejected 0", "1 rows may or may not be stored", "line 1");
  }

  @Test
  void countsARowAsUnknownIfAnUnconfirmedEarlierOneMayReplaceIt() throws IOException {
    server.queueItemStatuses("1", 500);

    assertThat(runImport(writeFile("a.jsonl", "{\"id\":1,\"n\":1}\n{\"id\":1,\"n\":2}"))).isOne();
    assertThat(messages.toString()).contains("1 rows may or may not be stored", "line 2");
  }

  @Test
  void storesOtherRowsIfTheIndexRefusesANewField() throws IOException {
    server.setMapping("{}");
    server.refuseMappingUpdates(400);
    server.queueItemStatuses("2", 400);

    assertThat(runImport(writeFile("a.jsonl", "{\"id\":1}\n{\"id\":2,\"v\":[42,\"XL\"]}"))).isOne();
    assertThat(server.getDocuments()).containsOnlyKeys("1");
    assertThat(messages.toString()).contains("[v] must be mapped as text");
  }

  @Test
  void retriesTheMappingRequest() throws IOException {
    server.setMapping("{}");
    server.queueMappingStatuses(503, 429);

    assertThat(runImport(writeFile("a.jsonl", "{\"id\":1}"))).isZero();
    assertThat(server.getDocuments()).containsOnlyKeys("1");
  }

  @Test
  void rejectsOnlyTheRowThatMakesARequestTooLarge() throws IOException {
    String largeRow = "{\"v\":\"" + "x".repeat(FakeBulkServer.MAX_LINE_LENGTH) + "\"}\n";

    assertThat(
            runCommand(
                List.of(writeFile("a.jsonl", largeRow + "{\"v\":\"x\"}\n".repeat(20)).toString())))
        .isOne();
    assertThat(messages.toString())
        .contains("Stored 20 rows in listings, rejected 1", "line 1: too large");
  }

  @Test
  void resendsARowWithAnIdAfterALostConnection() throws IOException {
    server.queueRequestStatuses(FakeBulkServer.NO_RESPONSE);

    assertThat(runImport(writeFile("a.jsonl", "{\"id\":1}"))).isZero();
    assertThat(server.getDocuments()).containsOnlyKeys("1");
  }

  @Test
  void versionConflictAfterAnUnknownOutcomeIsNotCountedAsSkipped() throws IOException {
    server.queueItemStatuses("1", 500, 409, 500, 409, 409);
    Path file = writeFile("a.csv", "id,version\n1,6\n1,7\n1,5\n");

    assertThat(runImport(file, "--version-field=version")).isZero();
    assertThat(messages.toString())
        .contains("Skipped 1 rows", "2 more rows were stored or skipped");
  }

  @Test
  void doesNotResendARowWithoutAnIdAfterALostConnection() throws IOException {
    server.queueRequestStatuses(FakeBulkServer.NO_RESPONSE);

    assertThat(runCommand(List.of(writeFile("a.jsonl", "{\"n\":1}").toString()))).isOne();
    assertThat(server.getBulkBodies()).hasSize(1);
    assertThat(messages.toString()).contains("1 rows may or may not be stored");
  }
}
