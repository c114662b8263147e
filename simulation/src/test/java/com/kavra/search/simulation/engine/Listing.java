package com.kavra.search.simulation.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.engine.source.SourceMerger;

/**
 * The documents of the simulation. Every write carries a value that no other write has, so a value
 * that is read names the write that stored it.
 */
public final class Listing {
  public static final String MAPPING =
      """
      {"properties": {"title": {"type": "text"}, "value": {"type": "long"}}}""";

  private static final String VALUE_KEY = "\"value\":";

  private Listing() {}

  /** Returns a document or patch. {@code extraField} is null, or the name of a dynamic field. */
  public static byte[] createSource(long value, String extraField) {
    String prefix = extraField == null ? "{" : "{\"" + extraField + "\":1,";
    return (prefix + VALUE_KEY + value + "}").getBytes(UTF_8);
  }

  /** Merges {@code patch} into a listing with variants. It replaces any other, of one value. */
  static byte[] applyPatch(byte[] source, byte[] patch) {
    return new String(source, UTF_8).contains("\"variants\":")
        ? SourceMerger.merge(source, patch).json()
        : patch;
  }

  public static long readValue(byte[] source) {
    String json = new String(source, UTF_8);
    return Long.parseLong(
        json, json.indexOf(VALUE_KEY) + VALUE_KEY.length(), json.length() - 1, 10);
  }

  /** Returns the one word that the title of the document with {@code value} is taken to have. */
  public static String getTitleWord(long value) {
    return value % 3 == 0 ? "red" : "blue";
  }
}
