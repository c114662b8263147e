package com.kavra.search.engine;

/**
 * The resource use of one replica's engine.
 *
 * @param bufferDocumentCount the document versions that wait to be written to a segment
 * @param indexingLagMillis how long the oldest full buffer chunk has waited, or 0 if there is none
 * @param pendingMergeCount the merges that run, or wait for a bulk load or for moves to end
 * @param columnBytes the heap held by the segments' columns and by the undo log
 */
public record EngineStatistics(
    long bufferDocumentCount,
    long bufferBytes,
    long indexingLagMillis,
    int segmentCount,
    int pendingMergeCount,
    long columnBytes,
    long diskBytes) {
  public static final EngineStatistics EMPTY = new EngineStatistics(0, 0, 0, 0, 0, 0, 0);
}
