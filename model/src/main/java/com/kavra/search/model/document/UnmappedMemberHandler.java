package com.kavra.search.model.document;

import com.kavra.search.model.mapping.Mapping;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Receives the members of one document that the mapping lacks, and may refuse each with a 400. */
interface UnmappedMemberHandler {
  /**
   * Returns whether {@code path}, which is not a field, holds or may come to hold mapped fields.
   */
  boolean isContentMapped(String path);

  /** Adds an object unless it is mapped, and returns whether its members can be parsed now. */
  boolean enterObject(String path);

  /** Adds a field for a value, unless an earlier value has added it. */
  void addField(String path, JsonToken token, String text);

  /** Adds a field whose value is a whole array, if a template maps one, else returns false. */
  default boolean tryAddArrayField(String path) {
    return false;
  }

  /** Changes the definition of a mapped field. */
  default void changeField(ValueCollector.FieldChange change) {
    throw new IllegalStateException("these rules cannot change field " + change.field().name());
  }

  /** Returns the fields and objects to add to the mapping, or null if there are none. */
  @Nullable Mapping build();
}
