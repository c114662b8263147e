package com.kavra.search.model.script;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.KavraException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares the resolved paths of random scripts with the keys that their execution changes. */
final class ConstantKeysTest {
  private static final List<String> KEYS =
      List.of(
          "'a'",
          "'b'",
          "first",
          "second",
          "params.x",
          "params['y']",
          "params[first]",
          "params.inner.x",
          "params.empty",
          "ctx._id",
          "ctx._source.key",
          "(first = 'c')",
          "(params.x = 'c')",
          "(true ? 'c' : first)");

  private static final List<String> STATEMENTS =
      List.of(
          "ctx._source[KEY] = 1;",
          "ctx._source[KEY] = KEY;",
          "first = KEY;",
          "second += KEY;",
          "params.x = KEY;",
          "params['y'] += KEY;",
          "params.inner.x = KEY;",
          "params.put('x', KEY);",
          "(true ? params : params).x = KEY;",
          "if (true) { def alias = params; alias.y = KEY; }",
          "if (true) { def local = KEY; ctx._source[local] = 1; }",
          "if (false) { first = KEY; }");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void resolvedPathsIncludeEveryChangedKey() {
    byte[] params =
        ScriptRequest.create(
                "", parseObject("{'x':'d','y':'e','a':'f','empty':'g','inner':{'x':'h'}}"))
            .encodedParams();
    Map<String, @Nullable Object> original = parseObject("{'key':'i'}");
    int resolvedCount = 0;
    for (int i = 0; i < 5_000; i++) {
      String source = drawScript();
      UpdateScript script = UpdateScript.decodeProgram(UpdateScript.compileSource(source));
      List<List<String>> paths = script.resolveSourcePaths(params);
      if (paths.contains(List.<String>of())) {
        continue;
      }
      Map<String, @Nullable Object> document = new LinkedHashMap<>(original);
      try {
        var _ = script.execute(document, "j", 1L, params, new WorkMeter(100));
      } catch (KavraException _) {
        continue; // A failed script stores nothing.
      }
      List<String> changedKeys = new ArrayList<>(document.keySet());
      changedKeys.removeIf(key -> Objects.equals(document.get(key), original.get(key)));

      assertThat(changedKeys).as(source).isSubsetOf(paths.stream().map(List::getFirst).toList());
      resolvedCount += script.getSourcePaths().equals(paths) ? 0 : 1;
    }
    assertThat(resolvedCount).isGreaterThan(500);
  }

  private String drawScript() {
    StringBuilder script =
        new StringBuilder("def first = 'a'; String second = ")
            .append(random.nextBoolean() ? "first;" : "params.y;");
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      script.append(drawElement(STATEMENTS));
    }
    script.append(STATEMENTS.getFirst());
    for (int start = script.indexOf("KEY"); start >= 0; start = script.indexOf("KEY")) {
      script.replace(start, start + "KEY".length(), drawElement(KEYS));
    }
    return script.toString();
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static Map<String, @Nullable Object> parseObject(String json) {
    return ScriptJson.parseObject(json.replace('\'', '"').getBytes(UTF_8));
  }
}
