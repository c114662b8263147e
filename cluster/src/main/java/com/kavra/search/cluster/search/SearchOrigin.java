package com.kavra.search.cluster.search;

import org.jspecify.annotations.Nullable;

/**
 * Who asked for a search, as the slow log of the client's node shows it.
 *
 * @param keyName that of the API key; null on a node without keys
 */
public record SearchOrigin(
    @Nullable String keyName, @Nullable String opaqueId, @Nullable String traceParent) {
  public static final SearchOrigin UNKNOWN = new SearchOrigin(null, null, null);
}
