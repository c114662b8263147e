package com.kavra.search.model.cluster;

import com.google.common.collect.ImmutableSortedMap;
import com.kavra.search.model.mapping.IndexSettings;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The aliases and the write block of an index. A swap changes them in several indices at once, so a
 * snapshot takes them from one map.
 */
public record AliasState(
    List<String> aliases, Map<String, AliasOptions> aliasOptions, boolean isWriteBlocked) {
  public AliasState {
    aliasOptions = ImmutableSortedMap.copyOf(aliasOptions);
  }

  public static AliasState fromIndex(IndexMetadata index) {
    return new AliasState(index.aliases(), index.aliasOptions(), index.settings().isWriteBlocked());
  }

  /** Returns the open {@code index} with this state, at the same epoch. */
  public IndexMetadata applyTo(IndexMetadata index) {
    SortedMap<String, List<String>> settings = new TreeMap<>(index.settings().values());
    if (isWriteBlocked) {
      settings.put(IndexSettings.WRITE_BLOCK_KEY, List.of("true"));
    } else {
      settings.remove(IndexSettings.WRITE_BLOCK_KEY, List.of("true"));
    }
    return index
        .asOpen(aliases)
        .withAliasOptions(aliasOptions)
        .withSettings(new IndexSettings(settings));
  }
}
