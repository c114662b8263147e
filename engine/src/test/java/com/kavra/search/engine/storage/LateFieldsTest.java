package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.model.EntryVersion;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An update indexes the values of fields that were mapped after the document was written. */
final class LateFieldsTest {
  private static final String COLOR_MAPPING = "{\"properties\":{\"color\":{\"type\":\"keyword\"}}}";

  private EngineHarness harness;

  @BeforeEach
  void indexDocuments(@TempDir Path directory) throws IOException {
    harness = new EngineHarness(directory, EngineHarness.createSettings(2));
    harness.index("red", "{\"title\":\"lamp\",\"color\":\"red\",\"stock\":1}");
    harness.index("plain", "{\"title\":\"\",\"sizes\":[1,2],\"stock\":1}");
    harness.runAllTasks();
  }

  @AfterEach
  void closeEngine() {
    harness.close();
  }

  @Test
  void onlyADocumentWithTheFieldIsAnalysedAgainAndOnlyOnce() {
    harness.extendMapping(COLOR_MAPPING);

    harness.update("plain", "{\"stock\":2}");
    harness.update("red", "{\"stock\":2}");
    harness.update("red", "{\"stock\":3}");

    assertThat(countDocumentsWith("color")).isEqualTo(1);
    assertThat(harness.getEngine().getStatistics().bufferDocumentCount()).isEqualTo(1);
  }

  @Test
  void subFieldIsIndexed() {
    harness.extendMapping(
        "{\"properties\":{\"title\":{\"type\":\"text\",\"fields\":{\"raw\":{\"type\":\"keyword\"}}}}}");

    harness.update("red", "{\"stock\":2}");

    assertThat(countDocumentsWith("title.raw")).isEqualTo(1);
  }

  @Test
  void fieldIsIndexedAfterARestart() throws IOException {
    harness.extendMapping(COLOR_MAPPING);
    harness.reopen(harness.writeCheckpoint());

    harness.update("red", "{\"stock\":2}");

    assertThat(countDocumentsWith("color")).isEqualTo(1);
  }

  @Test
  void fieldThatIsMappedDuringAMoveIsIndexedOnTheTarget() {
    Path export = harness.export(EngineHarness.PARTITION);
    harness.extendMapping(COLOR_MAPPING);
    harness.attach(export);

    byte[] source = harness.getSource("red").replace(":1}", ":2}").getBytes(UTF_8);
    harness
        .getEngine()
        .putDocumentState(
            EngineHarness.PARTITION,
            new DocumentState("red", 2, 2, source, 0),
            EntryVersion.CURRENT);

    assertThat(countDocumentsWith("color")).isEqualTo(1);
  }

  private long countDocumentsWith(String fieldName) {
    EngineSnapshot snapshot = harness.getEngine().createSnapshot();
    long documentCount = snapshot.getFieldStatistics(fieldName).documentCount();
    snapshot.release();
    return documentCount;
  }
}
