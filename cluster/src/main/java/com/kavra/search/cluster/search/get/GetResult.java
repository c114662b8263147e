package com.kavra.search.cluster.search.get;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.scheduler.CurrentTask;

/** The outcome of one {@link GetRequest}. */
public sealed interface GetResult {
  /** Returns the name of the index, or the name in the request if it could not be resolved. */
  String index();

  String id();

  /** The document is live. {@code source} is its JSON. */
  record Found(
      String index,
      String id,
      long version,
      long seqNo,
      long primaryTerm,
      byte[] source,
      SourceFilter mappedSource)
      implements GetResult {
    /** Returns what both the mapping and {@code requested} select of the source. */
    public byte[] filterSource(SourceFilter requested) {
      return requested.apply(
          mappedSource.apply(source, CurrentTask::pollPreemption), CurrentTask::pollPreemption);
    }
  }

  /** The index exists and has no live document with the id. */
  record Missing(String index, String id) implements GetResult {}

  /** The index is unknown, or the read could not be answered. */
  record Failed(String index, String id, KavraException error) implements GetResult {}
}
