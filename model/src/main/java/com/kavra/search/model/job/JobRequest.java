package com.kavra.search.model.job;

/**
 * What a client asks of a job.
 *
 * @param search a JSON object with the {@code query} and the {@code _source} of each page
 * @param timeoutMillis applies to each attempt to write a batch
 */
public record JobRequest(
    JobAction action,
    String search,
    int batchSize,
    long maxDocumentCount,
    boolean proceedsAfterConflicts,
    long timeoutMillis) {
  public JobRequest withSearch(String newSearch) {
    return new JobRequest(
        action, newSearch, batchSize, maxDocumentCount, proceedsAfterConflicts, timeoutMillis);
  }
}
