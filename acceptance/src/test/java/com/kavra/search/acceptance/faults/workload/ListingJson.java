package com.kavra.search.acceptance.faults.workload;

import static java.util.stream.Collectors.joining;

import com.kavra.search.acceptance.faults.history.Command;
import com.kavra.search.acceptance.faults.history.Filter;
import com.kavra.search.acceptance.faults.history.Listing;
import com.kavra.search.model.codec.Json;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts between the history's model of a document and the JSON of the REST API. */
final class ListingJson {
  static final String MAPPINGS =
      """
      {"properties": {"key": {"type": "integer"}, "write_id": {"type": "long"},
        "title": {"type": "text"}, "brand": {"type": "keyword"},
        "price": {"type": "long"}, "stock": {"type": "integer"}, "status": {"type": "keyword"},
        "sale_price": {"type": "long"}, "warehouses": {"type": "integer"}, "priced_at": {"type": "date"},
        "offers": {"type": "nested", "properties": {"sku": {"type": "keyword"}, "stock": {"type": "integer"}}}}}""";

  private static final String NUMBERS_SCRIPT =
      """
      for (offer in ctx._source.offers) { \
      if (offer.sku == params.offers[0].sku) { offer.stock = params.offers[0].stock } \
      else { offer.stock = params.offers[1].stock } } \
      """
          + Stream.of(
                  "write_id", "price", "stock", "status", "sale_price", "priced_at", "warehouses")
              .map("ctx._source.%1$s = params.%1$s;"::formatted)
              .collect(joining(" "));

  private ListingJson() {}

  /** Returns an update of the numbers as a script, which finds each offer by its SKU. */
  static String formatScriptBody(Command command) {
    return "{\"script\":{\"source\":\"%s\",\"params\":%s}}"
        .formatted(
            NUMBERS_SCRIPT,
            formatRecordedFields(command.applyTo(Listing.UNKNOWN), /* hasVector= */ false));
  }

  /** Returns the request body of a command that is not a delete. */
  static String formatBody(Command command, boolean hasVector) {
    ObjectNode fields = formatRecordedFields(command.applyTo(Listing.UNKNOWN), hasVector);
    return switch (command.kind()) {
      case INDEX, CREATE -> fields.put("key", command.key()).toString();
      case UPSERT ->
          "{\"doc\":%s,\"doc_as_upsert\":true}".formatted(fields.put("key", command.key()));
      case UPDATE_NUMBERS, UPDATE_TEXT, CONDITIONAL_UPDATE -> "{\"doc\":%s}".formatted(fields);
      case DELETE -> throw new IllegalArgumentException("a delete has no body: " + command);
    };
  }

  /**
   * Parses {@code _source}, and throws if its fields do not belong to one version of {@code key}.
   */
  static Listing parseSource(int key, JsonNode source, boolean hasVector) {
    String title = source.required("title").asString();
    long textId = Long.parseLong(title.substring(title.lastIndexOf(' ') + 1));
    var listing =
        new Listing(
            source.required("write_id").asLong(), textId, source.required("price").asLong());
    // Parsing gives both trees the same node types for numbers.
    JsonNode expected =
        Json.MAPPER.readTree(formatRecordedFields(listing, hasVector).put("key", key).toString());
    if (!expected.equals(source)) {
      throw new IllegalArgumentException("expected _source %s, got %s".formatted(expected, source));
    }
    return listing;
  }

  /** Returns a query that filters like {@link #formatQuery}, and scores by term frequency. */
  static String formatRelevanceQuery(int fromKey, int toKey, Filter filter) {
    return "{\"bool\":{\"must\":{\"match\":{\"title\":\"sale listing\"}},\"filter\":%s}}"
        .formatted(formatQuery(fromKey, toKey, filter));
  }

  /**
   * Returns {@link Listing#MAX_TERM_FREQUENCY} words, of which {@code termFrequency} are scored.
   */
  private static String formatScoredWords(int termFrequency) {
    return "sale ".repeat(termFrequency)
        + "new ".repeat(Listing.MAX_TERM_FREQUENCY - termFrequency);
  }

  static String formatQuery(int fromKey, int toKey, Filter filter) {
    int variant = filter.variant();
    String clause =
        switch (filter.kind()) {
          case NONE -> "{\"match\":{\"title\":\"listing\"}}";
          case TITLE_MATCH -> "{\"match\":{\"title\":\"color%d\"}}".formatted(variant);
          case TITLE_ALL_WORDS ->
              "{\"match\":{\"title\":{\"query\":\"sale color%d\",\"operator\":\"and\"}}}"
                  .formatted(variant);
          case TITLE_PHRASE -> "{\"match_phrase\":{\"title\":\"color%d sale\"}}".formatted(variant);
          case TITLE_WILDCARD -> "{\"wildcard\":{\"title\":\"*olor%d\"}}".formatted(variant);
          case BRAND_TERM -> "{\"term\":{\"brand\":\"%d\"}}".formatted(variant);
          case STOCK_TERM -> "{\"term\":{\"stock\":%d}}".formatted(variant);
          case STATUS_TERM -> "{\"term\":{\"status\":\"s%d\"}}".formatted(variant);
          case WAREHOUSE_TERM -> "{\"term\":{\"warehouses\":%d}}".formatted(variant);
          case OFFER_STOCK_TERM ->
"""
{"nested":{"path":"offers","query":{"bool":{"filter":[{"term":{"offers.sku":"b"}},{"term":{"offers.stock":%d}}]}}}}"""
                  .formatted(variant);
        };
    return "{\"bool\":{\"must\":%s,\"filter\":{\"range\":{\"key\":{\"gte\":%d,\"lt\":%d}}}}}"
        .formatted(clause, fromKey, toKey);
  }

  /** Adds to {@link #formatFields} each further kind of field that an update changes in place. */
  private static ObjectNode formatRecordedFields(Listing listing, boolean hasVector) {
    ObjectNode fields = formatFields(listing, hasVector);
    long id = listing.numberId();
    if (id != Listing.UNKNOWN_ID) {
      int variant = Listing.toVariant(id);
      fields.put("status", "s" + variant);
      fields.put("sale_price", variant == 0 ? null : Long.valueOf(id));
      fields.put("priced_at", "2027-01-10T12:00:00.%06d+01:00".formatted(id % 1_000_000));
      fields.putArray("warehouses").add(Listing.VARIANT_COUNT).add(variant);
      ArrayNode offers = fields.putArray("offers");
      offers.addObject().put("sku", "a").put("stock", Listing.toVariant(id + 1));
      offers.addObject().put("sku", "b").put("stock", variant);
    }
    return fields;
  }

  /** Returns the fields of the known parts of {@code listing}. */
  static ObjectNode formatFields(Listing listing, boolean hasVector) {
    ObjectNode fields = Json.MAPPER.createObjectNode().put("write_id", listing.writeId());
    if (listing.textId() != Listing.UNKNOWN_ID) {
      int variant = Listing.toVariant(listing.textId());
      fields.put(
          "title",
          "listing color%d %s%d"
              .formatted(variant, formatScoredWords(listing.getTermFrequency()), listing.textId()));
      fields.put("brand", Integer.toString(variant));
      if (hasVector) {
        ListingVectors.addVector(fields, listing.textId());
      }
    }
    if (listing.numberId() != Listing.UNKNOWN_ID) {
      fields.put("price", listing.numberId()).put("stock", Listing.toVariant(listing.numberId()));
    }
    return fields;
  }
}
