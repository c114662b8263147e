package com.kavra.search.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.kavra.search.model.cluster.AliasOptions;
import org.jspecify.annotations.Nullable;

/**
 * One step of an atomic alias update.
 *
 * @param indexExpression the indices concerned; may hold wildcards
 * @param alias the alias; may hold wildcards for {@link Type#REMOVE}, and is ignored for {@link
 *     Type#REMOVE_INDEX}
 * @param options those of an added alias, or null if it has none
 * @param mustExist whether a removal fails the request if one of its indices has no matching alias.
 *     If null, the request fails only if all its actions are such removals and match nothing.
 */
public record AliasAction(
    Type type,
    String indexExpression,
    String alias,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AliasOptions options,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean mustExist) {
  public AliasAction {
    options = AliasOptions.NONE.equals(options) ? null : options;
  }

  public AliasAction(Type type, String indexExpression, String alias) {
    this(type, indexExpression, alias, null, null);
  }

  /** What the action does. */
  public enum Type {
    ADD,
    /** Matches the aliases from before the request. A request in which all match none gets 404. */
    REMOVE,
    /** Deletes the indices, so that an alias can take over the name of one. */
    REMOVE_INDEX
  }
}
