package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.engine.OperationOutcome.Success;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.document.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A new write with a token of over 32,766 bytes is refused, and a stored document is kept. */
final class TokenLengthTest {
  private static final String SOURCE =
      "{\"stock\":1,\"code\":\"%s\"}".formatted("x".repeat(32_767));

  private EngineHarness harness;

  @BeforeEach
  void openEngine(@TempDir Path directory) throws IOException {
    harness = new EngineHarness(directory, EngineHarness.createSettings(2));
    harness.extendMapping(
        """
        {"properties": {
          "code": {"type": "text", "analyzer": "keyword"},
          "unindexed": {"type": "text", "analyzer": "keyword", "index": false},
          "normalized": {"type": "keyword", "normalizer": "lowercase"},
          "offers": {"type": "nested", "properties": {"code": {"type": "text", "analyzer": "keyword"}}}}}""");
  }

  @AfterEach
  void closeEngine() {
    harness.close();
  }

  /** U+023A has two bytes, and its lower case three. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"code":"%s"}              | x | 32767  | code
          {"code":["a","%s"]}        | x | 300000 | code
          {"normalized":"%s"}        | Ⱥ | 16000  | normalized
          {"offers":[{"code":"%s"}]} | é | 16384  | offers.code
          """)
  void longTokenIsRefused(String template, String character, int count, String fieldName) {
    harness.index("a", "{}");
    assertRefusal(harness.index("a", template.formatted(character.repeat(count))), fieldName);
    assertThat(harness.getSource("a")).isEqualTo("{}");
  }

  @ParameterizedTest
  @CsvSource({"code, 32766", "unindexed, 32767", "title, 32767"})
  void valueWithoutALongSearchableTokenIsAccepted(String fieldName, int length) {
    assertThat(harness.index("a", "{\"%s\":\"%s\"}".formatted(fieldName, "x".repeat(length))))
        .isEqualTo(new Success(WriteResult.CREATED, 1, 0));
  }

  @ParameterizedTest
  @EnumSource(names = {"V1", "V2"})
  void documentOfAnEarlierReleaseIsReplayedAndUpdatedInPlace(FeatureVersion version)
      throws IOException {
    assertThat(harness.apply(EngineHarness.createIndex("a", SOURCE), version))
        .isEqualTo(new Success(WriteResult.CREATED, 1, 0));
    harness.apply(EngineHarness.createIndex("b", SOURCE), version);
    assertThat(harness.update("a", "{\"stock\":2}"))
        .isEqualTo(new Success(WriteResult.UPDATED, 2, 2));

    harness.runAllTasks();
    harness.reopen(harness.writeCheckpoint());
    assertThat(harness.update("b", "{\"stock\":2}"))
        .isEqualTo(new Success(WriteResult.UPDATED, 2, 3));
    assertRefusal(harness.update("b", "{\"title\":\"lamp\"}"), "code");
  }

  @Test
  void movedDocumentIsStored() {
    harness
        .getEngine()
        .putDocumentState(
            EngineHarness.PARTITION,
            new DocumentState("a", 1, 0, SOURCE.getBytes(UTF_8), 0),
            FeatureVersion.LATEST);
    assertThat(harness.getSource("a")).isEqualTo(SOURCE);
  }

  @Test
  void updateIsRefusedIfALateFieldHasALongToken() {
    harness.index("a", SOURCE.replace("code", "late"));
    harness.extendMapping(
        "{\"properties\":{\"late\":{\"type\":\"text\",\"analyzer\":\"keyword\"}}}");
    assertRefusal(harness.update("a", "{\"stock\":2}"), "late");
    assertThat(harness.update("a", "{\"late\":\"x\"}"))
        .isEqualTo(new Success(WriteResult.UPDATED, 2, 1));
  }

  private static void assertRefusal(OperationOutcome outcome, String fieldName) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            OperationOutcome.Failure.class,
            failure -> {
              assertThat(failure.error().getType().getHttpStatus()).isEqualTo(400);
              assertThat(failure.error()).hasMessageContainingAll("[" + fieldName + "]", "32766");
            });
  }
}
