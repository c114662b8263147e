package com.kavra.search.model.mapping;

import com.google.common.base.CharMatcher;
import org.jspecify.annotations.Nullable;

/**
 * One mapped object.
 *
 * @param path the full dotted name, which is empty for the document itself
 * @param dynamic the object's own mode, or null to inherit its parent's
 * @param enabled whether the content is parsed at all
 * @param nesting null unless the type is {@code nested}
 */
public record ObjectMapping(
    String path, @Nullable DynamicMode dynamic, boolean enabled, @Nullable Nesting nesting) {
  /** The parameters of a nested object: the enclosing levels that also index its fields. */
  public record Nesting(boolean includeInParent, boolean includeInRoot) {
    boolean includesAllOf(Nesting other) {
      return (includeInParent || !other.includeInParent) && (includeInRoot || !other.includeInRoot);
    }
  }

  /** Returns an object with default parameters. */
  public static ObjectMapping create(String path) {
    return new ObjectMapping(path, null, true, null);
  }

  /** Returns the full name of the member {@code name} of the object at {@code parentPath}. */
  public static String joinPath(String parentPath, String name) {
    return parentPath.isEmpty() ? name : parentPath + "." + name;
  }

  /** Returns the path of the object that holds {@code path}. */
  public static String getParentPath(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('.')));
  }

  /** Returns a member's name as the mapping has it: without trailing dots, as in OpenSearch. */
  public static String trimName(String name) {
    String trimmed = name.endsWith(".") ? CharMatcher.is('.').trimTrailingFrom(name) : name;
    return trimmed.isEmpty() ? name : trimmed;
  }
}
