package com.kavra.search.server.rest.document;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.SourceFilter;
import org.jspecify.annotations.Nullable;

/** One action of a bulk request. */
sealed interface BulkItem {
  WriteKind kind();

  String index();

  @Nullable String id();

  /** An action for the write coordinator. */
  record Valid(WriteKind kind, WriteRequest request, SourceFilter sourceFilter)
      implements BulkItem {
    @Override
    public String index() {
      return request.index();
    }

    @Override
    public @Nullable String id() {
      return request.id();
    }
  }

  /** An action that fails alone, without being sent. */
  record Invalid(WriteKind kind, String index, @Nullable String id, KavraException error)
      implements BulkItem {}
}
