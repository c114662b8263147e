package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;

/** An index has changed since the read resolved it, so the read must start again (I1). */
final class StaleSchemaException extends KavraException {
  StaleSchemaException(IndexMetadata index) {
    super(
        ErrorType.UNAVAILABLE,
        "the mapping, settings or aliases of index [%s] are changing from schema epoch %d"
            .formatted(index.name(), index.schema().epoch()));
  }
}
