package com.kavra.search.model.mapping;

/** What happens to a document's field that the mapping lacks. */
public enum DynamicMode {
  /** The field is added to the mapping. */
  TRUE,
  /** The field is kept in {@code _source} and is not searchable. */
  FALSE,
  /** The document is refused. */
  STRICT,
  /** The field is added if a dynamic template matches it, and otherwise as {@link #FALSE}. */
  FALSE_ALLOW_TEMPLATES,
  /** The field is added if a dynamic template matches it, and otherwise as {@link #STRICT}. */
  STRICT_ALLOW_TEMPLATES
}
