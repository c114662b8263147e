package com.kavra.search.engine.storage.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.model.script.UpdateScript;
import com.kavra.search.testing.SmallHeapProcess;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A logged script of version 4 has one outcome, also on a heap that cannot hold its values. */
final class ScriptExecutionTest {
  private static final int HEAP_MEGABYTES = 64;

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          $.out = 'aaaaaaaa'.replace('a', b).length() => {"out":32000008}
          def l = [b + 1, b + 2, b + 3, b + 4, b + 5, b + 6, b + 7, b + 8]; ctx.op = 'delete' => Deleted
          def m = [:]; m[b + 1] = 1; m[b + 2] = 1; m[b + 3] = 1; m[b + 4] = 1; $.out = m.size() => {"out":4}
          $.out = 'aaaaa'.replace('a', b) => Oversized
          def l = [1]; REPEAT => exceeds its limit
          """)
  void outcomeAndUnitsAreThoseOfALargeHeap(String script, String expectedText) throws Exception {
    String source = script.replace("REPEAT", "l.addAll(l);".repeat(30));
    String outcome = describeOutcome(createExecution(source).executeLocally());

    assertThat(outcome).contains(expectedText);
    SmallHeapProcess.runMain(Execution.class, HEAP_MEGABYTES, source, outcome);
  }

  /** The parameters only raise the work limit, to 49 million units. */
  private static ScriptExecution createExecution(String script) {
    return new ScriptExecution(
        UpdateScript.compileSource(
            ("def b = $.remove('body');" + script).replace("$", "ctx._source")),
        ScriptRequest.create("", Map.of("p", "p".repeat(8_000_000))).encodedParams(),
        "1",
        1L,
        ("{\"body\":\"" + "x".repeat(4_000_000) + "€\"}").getBytes(UTF_8),
        List.of(),
        FeatureVersion.V4,
        /* memoryBytes= */ 0);
  }

  private static String describeOutcome(ScriptExecution.Outcome outcome) {
    return outcome instanceof ScriptExecution.Written(long usedUnits, byte[] json)
        ? usedUnits + " " + new String(json, UTF_8)
        : outcome.toString();
  }

  static final class Execution {
    public static void main(String[] arguments) {
      ScriptExecution execution = createExecution(arguments[0]);
      assertThat(
              describeOutcome(
                  execution.computeOutcome(UpdateScript.decodeProgram(execution.program()))))
          .isEqualTo(arguments[1]);
    }
  }
}
