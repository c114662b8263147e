package com.kavra.search.server.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.script.ScriptRequest;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class CompactScriptLineTest {
  private static final String LINE =
      """
      {"script":{"source":"ctx.op = 'none'","lang":"painless","params":{"a":-10,"b":19.90,"c":"x"}}}""";

  @Test
  void scannerAgreesWithTheJsonParserOrDeclines() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int i = 0; i < 50_000; i++) {
      int start = random.nextInt(LINE.length());
      int copyStart = random.nextInt(LINE.length());
      int copyEnd = Math.min(LINE.length(), copyStart + random.nextInt(i % 2 == 0 ? 3 : 30));
      byte[] line =
          new StringBuilder(LINE)
              .replace(start, start + random.nextInt(3), LINE.substring(copyStart, copyEnd))
              .toString()
              .getBytes(UTF_8);

      ScriptRequest scanned = new CompactLineScanner(line, 0, line.length).scanScript();

      if (scanned != null) {
        ScriptRequest expected = JsonCursor.parse(line, CompactScriptLineTest::readScript);
        assertThat(scanned.source()).isEqualTo(expected.source());
        assertThat(scanned.encodedParams()).isEqualTo(expected.encodedParams());
        acceptedCount++;
      }
    }
    assertThat(acceptedCount).isGreaterThan(1_000);
  }

  private static ScriptRequest readScript(JsonCursor cursor) {
    assertThat(cursor.firstField()).isEqualTo("script");
    ScriptRequest script = ScriptRequest.read(cursor);
    assertThat(cursor.nextField()).isNull();
    return script;
  }
}
