package com.kavra.search.server.rest.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkParserTest {
  private static final String ACTION =
      "{\"update\":{\"_index\":\"shop\",\"_id\":\"17\",\"retry_on_conflict\":3}}";
  private static final String UPDATE = "{\"doc\":{\"a\":{\"b\":\"}\\\"{\"},\"c\":[1]}}";
  private static final List<String> FRAGMENTS =
      List.of(
          "{", "}", "\"", "\\", ",", ":", "0", "é", "\t", "", ",\"_id\":\"2\"", "},\"upsert\":{");

  @Test
  void acceptsCrLfAndBlankLinesBetweenItems() {
    String body = "\r\n{\"index\":{}}\r\n{\"a\":1}\r\n\n{\"delete\":{\"_id\":7}}\r\n\n";

    List<BulkItem> items =
        BulkParser.parse(
            body.getBytes(UTF_8),
            "shop",
            SourceFilter.NONE,
            MemoryBudget.createUnlimited().openAccount());

    assertThat(items).extracting(BulkItem::id).containsExactly(null, "7");
    var action = (WriteAction.Index) ((BulkItem.Valid) items.getFirst()).request().action();
    assertThat(action.source()).asString(UTF_8).isEqualTo("{\"a\":1}");
  }

  /** A leading space makes the scanner decline a line, so that the JSON parser reads it. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void scannerAgreesWithTheJsonParser(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int acceptedCount = 0;
    for (int attempt = 0; attempt < 10_000; attempt++) {
      String action = random.nextBoolean() ? mutate(ACTION, random) : ACTION;
      String update = random.nextBoolean() ? mutate(UPDATE, random) : UPDATE;

      String actual = describe(action + "\n" + update + "\n");

      assertThat(actual)
          .as("%s %s", action, update)
          .isEqualTo(describe(" " + action + "\n " + update + "\n"));
      acceptedCount += actual.startsWith("UPDATE") ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(3000, 7000);
  }

  private static String mutate(String line, SplittableRandom random) {
    int index = random.nextInt(line.length());
    return line.substring(0, index)
        + FRAGMENTS.get(random.nextInt(FRAGMENTS.size()))
        + line.substring(index + random.nextInt(2));
  }

  /** Checks the syntax of the patch too, as the write coordinator does. */
  private static String describe(String body) {
    BulkItem item;
    try {
      item =
          BulkParser.parse(
                  body.getBytes(UTF_8),
                  null,
                  SourceFilter.NONE,
                  MemoryBudget.createUnlimited().openAccount())
              .getFirst();
    } catch (KavraException e) {
      return "the request fails";
    }
    if (!(item instanceof BulkItem.Valid valid)) {
      return "the item fails";
    }
    var update = (WriteAction.Update) valid.request().action();
    try {
      String patch =
          new String(JsonCursor.parse(update.patch(), JsonCursor::readRawObject), ISO_8859_1);
      return "%s %s %s %s %s"
          .formatted(item.kind(), item.index(), item.id(), patch, update.upsert() != null);
    } catch (KavraException e) {
      return "the item fails";
    }
  }
}
