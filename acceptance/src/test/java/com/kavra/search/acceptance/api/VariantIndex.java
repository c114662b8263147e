package com.kavra.search.acceptance.api;

import com.google.common.collect.Lists;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Loads the Icecat products with one to eight generated variants each, as nested objects. */
final class VariantIndex {
  static final String NAME = "icecat-variants";

  private static final List<String> COLORS =
      List.of("black", "white", "silver", "red", "blue", "green", "pink");
  private static final List<String> CONDITIONS =
      List.of("new", "new in open box", "refurbished", "used", "used like new");

  private VariantIndex() {}

  /** Returns the index that the searches of {@code feature} read. */
  static String selectIndex(String feature) {
    return feature.startsWith("nested") ? NAME : IcecatIndex.NAME;
  }

  static void loadProducts(RestClient client) throws IOException {
    IcecatIndex.replaceIndex(client, NAME);
    List<JsonNode> products = IcecatIndex.readProducts();
    Random random = new Random(1);

    for (List<JsonNode> batch : Lists.partition(products, IcecatIndex.BULK_SIZE)) {
      StringBuilder body = new StringBuilder();
      for (JsonNode product : batch) {
        String id = product.get("id").asString();
        body.append(
            "{\"index\":{\"_id\":\"%s\"}}\n%s\n".formatted(id, createSource(id, product, random)));
      }
      IcecatIndex.sendBulk(client, NAME, body.toString());
    }
    client.post("/" + NAME + "/_refresh", "").requireSuccess();
  }

  private static ObjectNode createSource(String id, JsonNode product, Random random) {
    ObjectNode source = ((ObjectNode) product).deepCopy().retain("title", "supplier").put("id", id);
    for (int number = random.nextInt(8); number >= 0; number--) {
      source
          .withArrayProperty("variants")
          .addObject()
          .put("sku", id + "-" + number)
          .put("color", COLORS.get(random.nextInt(COLORS.size())))
          .put("condition", CONDITIONS.get(random.nextInt(CONDITIONS.size())))
          .put("price", product.get("price").asInt() + random.nextInt(2000))
          .put("stock", random.nextInt(5));
    }
    return source;
  }
}
