package com.kavra.search.cluster;

/**
 * One step of an atomic alias update.
 *
 * @param indexExpression the indices concerned; may hold wildcards
 * @param alias the alias; may hold wildcards for {@link Type#REMOVE}, and is ignored for {@link
 *     Type#REMOVE_INDEX}
 */
public record AliasAction(Type type, String indexExpression, String alias) {
  /** What the action does. */
  public enum Type {
    ADD,
    /** Matches the aliases from before the request. A request in which all match none gets 404. */
    REMOVE,
    /** Deletes the indices, so that an alias can take over the name of one. */
    REMOVE_INDEX
  }
}
