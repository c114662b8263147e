package com.kavra.search.model.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import java.util.Locale;

/**
 * The name of a feature set or a model in the cluster map. The nodes hold the file. Needs feature
 * version 6.
 *
 * @param version 1 at the creation, and one higher after each replacement
 * @param fileId see {@link ModelIds}
 * @param memoryBytes what the parsed file takes on every node
 */
public record StoredRankingFile(
    Kind kind, String name, long version, long fileId, long memoryBytes) {
  public static final int MAX_COUNT = 200;
  public static final long MAX_TOTAL_MEMORY_BYTES = 64 << 20;
  private static final int MAX_NAME_BYTES = 255;

  /** What a file holds. */
  public enum Kind {
    FEATURESET,
    MODEL;

    public String getTypeName() {
      return name().toLowerCase(Locale.ROOT);
    }

    /**
     * Returns the key in {@link ClusterMap#getRankingFiles}, which responses show as {@code _id}.
     */
    public String formatKey(String fileName) {
      return getTypeName() + "-" + fileName;
    }
  }

  /** Returns {@code name}, or throws a 400. */
  public static String checkName(String name) {
    if (name.isEmpty() || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the name of a feature, a feature set or a model must have 1 to %d bytes, got [%.100s]",
          MAX_NAME_BYTES, name);
    }
    return name;
  }

  public String formatKey() {
    return kind.formatKey(name);
  }
}
