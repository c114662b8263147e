package com.kavra.search.model.document;

/** The {@code result} of a write that did not fail. */
public enum WriteResult {
  CREATED,
  UPDATED,
  DELETED,
  NOT_FOUND,
  NOOP
}
