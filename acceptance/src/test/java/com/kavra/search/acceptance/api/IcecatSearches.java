package com.kavra.search.acceptance.api;

import com.google.common.base.Splitter;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The searches of {@code icecat-searches.yml}, and the query texts that fill them in. */
final class IcecatSearches {
  private static final int SHOPPER_QUERY_STEP = 70;

  private IcecatSearches() {}

  /** Returns the distinct queries of the Chorus ratings. */
  static List<String> readRatedTexts(Path dataDirectory) throws IOException {
    return Files.readAllLines(dataDirectory.resolve("icecat/Broad_Query_Set_rated.csv")).stream()
        .skip(1)
        .map(line -> line.replaceFirst(",[^,]*,[^,]*$", ""))
        .distinct()
        .toList();
  }

  /** Returns a sample of the ESCI shopper queries, which have typos and punctuation. */
  static List<String> readShopperTexts(Path dataDirectory) {
    JsonNode rows = Json.MAPPER.readTree(dataDirectory.resolve("esci/train.json"));
    List<String> texts = new ArrayList<>();
    for (int index = 0; index < rows.size(); index += SHOPPER_QUERY_STEP) {
      texts.add(rows.get(index).get("query").asString());
    }
    return texts;
  }

  /** Returns, for each feature, one search body for each of {@code texts}. */
  static Map<String, List<ObjectNode>> createBodies(List<String> texts) throws IOException {
    JsonNode templates;
    try (InputStream input = IcecatSearches.class.getResourceAsStream("/api/icecat-searches.yml")) {
      // Jackson's YAML parser does not expand anchors.
      templates =
          Json.MAPPER.valueToTree(
              new Load(
                      LoadSettings.builder().setMaxAliasesForCollections(Integer.MAX_VALUE).build())
                  .loadFromInputStream(input));
    }
    Map<String, List<ObjectNode>> bodies = new LinkedHashMap<>();
    templates.forEachEntry(
        (feature, template) ->
            bodies.put(feature, texts.stream().map(text -> fillTemplate(template, text)).toList()));
    return bodies;
  }

  private static ObjectNode fillTemplate(JsonNode template, String text) {
    String word =
        Splitter.onPattern("[^a-z0-9]+")
            .splitToStream(text.toLowerCase(Locale.ROOT))
            .filter(candidate -> candidate.length() >= 3)
            .max(Comparator.comparingInt(String::length))
            .orElse("usb");
    String json =
        template
            .toString()
            .replace("$WORD", word)
            .replace("$PREFIX", word.substring(0, 3))
            .replace(
                "$TYPO", "" + word.charAt(0) + word.charAt(2) + word.charAt(1) + word.substring(3))
            .replace("\"$PRICE\"", Integer.toString(500 + Math.floorMod(text.hashCode(), 20_000)))
            .replace("\"$TEXT\"", Json.MAPPER.writeValueAsString(text));
    return (ObjectNode) Json.MAPPER.readTree(json);
  }
}
