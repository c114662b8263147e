package com.kavra.search.engine.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.RegularExpressions;
import com.kavra.search.testing.SmallHeapProcess;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class AnalysisPatternTest {
  @Test
  void everyLetterWithAnotherCaseCompilesWithoutCase() {
    IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
        .filter(letter -> Character.toUpperCase(letter) != Character.toLowerCase(letter))
        .forEach(
            letter -> {
              for (String format : List.of("(?i)\\x{%x}", "(?i)[\\x{%x}#]")) {
                var pattern = RegularExpressions.compile(format.formatted(letter));
                assertThat(pattern.matches(Character.toString(letter))).as(format, letter).isTrue();
                assertThat(pattern.matches("€")).as(format, letter).isFalse();
              }
            });
  }

  /** RE2/J never finishes compiling these with its own case folding table. */
  @ParameterizedTest
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ValueSource(strings = {"(?si:[À-ん])", "(?i)\\x{1c80}", "(?i)[\\t-\\x{ffff}]"})
  void caseInsensitiveExpressionMatchesAVariantLetter(String expression) {
    assertThat(RegularExpressions.compile(expression).matches("ᲀ")).isTrue();
  }

  @Test
  void patternsWithManyGroupsKeepNoMatcher() throws Exception {
    SmallHeapProcess.runMain(ManyGroups.class, /* heapMebibytes= */ 64);
  }

  static final class ManyGroups {
    static void main() {
      List<AnalysisPattern> patterns =
          Stream.generate(() -> new AnalysisPattern("(a?)".repeat(240))).limit(300).toList();
      for (AnalysisPattern pattern : patterns) {
        AnalysisPattern.Matches matches = pattern.findMatches("");
        assertThat(matches.findNext()).isTrue();
        assertThat(matches.getEnd(2)).isZero();
      }
    }
  }

  @Test
  void nestedRepetitionsAreRefusedBeforeTheyExpand() throws Exception {
    SmallHeapProcess.runMain(NestedRepetitions.class, /* heapMebibytes= */ 64);
  }

  static final class NestedRepetitions {
    private static final List<String> OPERANDS =
        List.of(
            "a",
            "\\\\x",
            "\\x{41}",
            "[+-[:alpha:]",
            "\\Qa\\\\E",
            "(a)",
            "a{1000}".repeat(130),
            "a{0,1000}".repeat(100));
    private static final List<String> NESTINGS =
        List.of(
            "%s{%d}",
            "(%s){%d}",
            "%s\\Q\\E{%d}",
            "%s(?i){0,%d}",
            "(?:%s)*\\Q\\E{%d,}",
            "%s\\Q\\E\\Q\\E{1,%d}");

    static void main() {
      SplittableRandom random = new SplittableRandom(1);
      int compiledCount = 0;
      for (int i = 0; i < 2000; i++) {
        String expression = OPERANDS.get(random.nextInt(OPERANDS.size()));
        for (int depth = random.nextInt(1, 5); depth > 0; depth--) {
          expression =
              NESTINGS
                  .get(random.nextInt(NESTINGS.size()))
                  .formatted(expression, List.of(2, 20, 1000).get(random.nextInt(3)));
        }
        try {
          assertThat(RegularExpressions.compile(expression).programSize())
              .isLessThanOrEqualTo(1000);
          compiledCount++;
        } catch (KavraException e) {
          assertThat(e.getType().getHttpStatus()).isEqualTo(400);
        }
      }
      assertThat(compiledCount).isGreaterThan(200);
      // Earlier releases have accepted these, so an index may store them.
      RegularExpressions.compile("(a{999}b{999}c{999}){0}(x){20}");
      RegularExpressions.compile("a\\Q\\E{20}".repeat(10));
      RegularExpressions.compile("([%s]){20}a{900}".formatted("\\x{300}".repeat(100)));
    }
  }

  @Test
  void compiledPatternRetainsLittleMoreThanItsEstimate() throws Exception {
    SmallHeapProcess.runMainWithOptions(
        EstimatedPatterns.class,
        256,
        List.of("-XX:+UseSerialGC", "-XX:MarkSweepDeadRatio=0", "-XX:-UseTLAB"));
  }

  /** Compares the live heap of used patterns with {@link TableSizes}. */
  static final class EstimatedPatterns {
    private static final int COPY_COUNT = 4;

    /** The objects of any pattern, which do not grow with it. */
    private static final long FIXED_BYTES = 1024;

    private static final List<String> OPERANDS =
        List.of(
            "x",
            "(x|yz)",
            "\\w",
            "\\pL",
            "\\PL",
            "[\\p{Ll}\\p{Mn}\\p{Nd}]",
            "(?i:\\p{Lu})",
            "(?i:[\\x{100}-\\x{2fff}])",
            "(?i:[^\\x{100}-\\x{200}])",
            "[^\\p{Han}\\p{Greek}]");
    private static final List<String> NESTINGS =
        List.of(
            "%s{%d}", "(%s){1,%d}", "(?:%s?){%d,}", "(?:%s|\\pN)*x{%d}", "%s\\Q\\E{0,%d}", "(%s)");

    static void main() {
      SplittableRandom random = new SplittableRandom(1);
      List<String> violations = new ArrayList<>();
      for (int checkedCount = 0; checkedCount < 100; ) {
        String expression = generateExpression(random);
        try {
          createUsedPattern(expression);
        } catch (KavraException _) {
          continue;
        }
        checkedCount++;
        long estimatedBytes = TableSizes.estimatePatternBytes(expression) + FIXED_BYTES;
        long retainedBytes = measureRetainedBytes(expression);
        if (retainedBytes > 2 * estimatedBytes) {
          violations.add(
              "%.60s retains %d bytes, estimated %d"
                  .formatted(expression, retainedBytes, estimatedBytes));
        }
      }
      assertThat(violations).isEmpty();
    }

    private static String generateExpression(SplittableRandom random) {
      String expression = OPERANDS.get(random.nextInt(OPERANDS.size()));
      for (int depth = random.nextInt(4); depth > 0; depth--) {
        expression =
            NESTINGS
                .get(random.nextInt(NESTINGS.size()))
                .formatted(expression, List.of(2, 4, 20, 300).get(random.nextInt(4)));
      }
      return expression.repeat(List.of(1, 10, 1000 / expression.length()).get(random.nextInt(3)));
    }

    /** RE2/J keeps the matcher of the last use. */
    private static AnalysisPattern createUsedPattern(String expression) {
      AnalysisPattern pattern = new AnalysisPattern(expression);
      String text = "x".repeat(20) + "\u0101".repeat(20);
      var _ = ExpansionMeter.getCurrent().startText(Reader.of(text));
      AnalysisPattern.Matches matches = pattern.findMatches(text);
      if (matches.findNext()) {
        matches.getStart(pattern.getGroupCount());
      }
      return pattern;
    }

    private static long measureRetainedBytes(String expression) {
      long startBytes = measureLiveBytes();
      List<AnalysisPattern> patterns =
          Stream.generate(() -> createUsedPattern(expression)).limit(COPY_COUNT).toList();
      long retainedBytes = measureLiveBytes() - startBytes;
      return retainedBytes / patterns.size();
    }

    private static long measureLiveBytes() {
      System.gc();
      return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
  }
}
