package com.kavra.search.model.job;

import com.kavra.search.model.IndexId;
import org.jspecify.annotations.Nullable;

/**
 * An index by id, so that no other index can take its place by taking over a name or an alias.
 *
 * @param statistics the encoded term statistics of the job's first search, which every page uses
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record JobIndex(
    IndexId id, String name, @Nullable String aliasFilter, byte @Nullable [] statistics) {
  public JobIndex(IndexId id, String name) {
    this(id, name, null, null);
  }
}
