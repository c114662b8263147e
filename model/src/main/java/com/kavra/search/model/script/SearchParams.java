package com.kavra.search.model.script;

import com.google.common.collect.ForwardingMap;
import com.google.common.collect.ImmutableSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@code params} of a search script. OpenSearch adds the document to them, so reading one of
 * its keys fails instead of giving null.
 */
final class SearchParams extends ForwardingMap<String, @Nullable Object> {
  private static final ImmutableSet<String> DOCUMENT_KEYS =
      ImmutableSet.of("_source", "_fields", "_doc", "doc");

  private final Map<String, @Nullable Object> valuesByKey;

  SearchParams(Map<String, @Nullable Object> valuesByKey) {
    this.valuesByKey = valuesByKey;
  }

  @Override
  protected Map<String, @Nullable Object> delegate() {
    return valuesByKey;
  }

  @Override
  public @Nullable Object get(@Nullable Object key) {
    return containsKey(key) ? valuesByKey.get(key) : null;
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    boolean isDefined = valuesByKey.containsKey(key);
    if (!isDefined && DOCUMENT_KEYS.contains(key)) {
      throw new ScriptException(
          "[params."
              + key
              + "] is not supported in a search script; read fields with doc['field']");
    }
    return isDefined;
  }
}
