package com.kavra.search.model.document;

import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.ObjectMapping;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Leaves the unmapped members of an accepted document in its source, and refuses none. */
record UnmappedMemberSkipper(Mapping mapping) implements UnmappedMemberHandler {
  @Override
  public boolean isContentMapped(String path) {
    ObjectMapping object = path.isEmpty() ? null : mapping.findObject(path);
    return object != null && object.enabled();
  }

  @Override
  public boolean enterObject(String path) {
    return true;
  }

  @Override
  public void addField(String path, JsonToken token, String text) {}

  @Override
  public void changeField(ValueCollector.FieldChange change) {}

  @Override
  public @Nullable Mapping build() {
    return null;
  }
}
