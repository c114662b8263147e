package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.script.ScriptJson;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.script.UpdateScript;
import com.kavra.search.model.script.WorkMeter;
import com.kavra.search.testing.SmallHeapProcess;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A logged script of version 4 keeps its outcome on a heap that cannot hold its strings. */
final class ScriptMemoryTest {
  private static final int HEAP_MEGABYTES = 64;

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          $.out = [b, b, b, b, b, b, b, b, b, b] => would make it 160000069
          def s = b + b; $.out = s + s + 'a' => exceeds its limit
          def s = b + b; $.out = s + s => would make it 64000022
          def s = b + b; $.out = [(s + s).length(), s instanceof String, s == b] => [32000004,true,false]
          def s = b + b; $.out = s == b + b => true
          $.out = '' + [b, b, b, b, b, b, b, b] => exceeds its limit
          """)
  void longStringsAreNotCopied(String script, String expectedText) throws Exception {
    SmallHeapProcess.runMain(Execution.class, HEAP_MEGABYTES, script, expectedText);
  }

  static final class Execution {
    public static void main(String[] arguments) {
      String source = "def b = $.remove('body');" + arguments[0];
      Map<String, Object> document =
          new HashMap<>(Map.of("body", "\"".repeat(8_000_000).concat("€")));
      WorkMeter meter = new WorkMeter(20_000_000, FeatureVersion.V4, 0);
      String outcome;
      try {
        UpdateScript.Result result =
            UpdateScript.decodeProgram(
                    UpdateScript.compileSource(source.replace("$", "ctx._source")))
                .execute(
                    document, "1", 1L, ScriptRequest.create("", Map.of()).encodedParams(), meter);
        outcome = new String(ScriptJson.encodeObject(result.source(), meter), UTF_8);
      } catch (KavraException e) {
        outcome = e.getMessage();
      }
      assertThat(outcome).contains(arguments[1]);
    }
  }
}
