package com.kavra.search.engine;

/**
 * The resource use of one replica's engine.
 *
 * @param bufferDocumentCount the document versions that wait to be written to a segment
 * @param indexingLagMillis how long the oldest full buffer chunk has waited, or 0 if there is none
 * @param pendingMergeCount the merges that run, or wait for a bulk load or for moves to end
 * @param columnBytes the heap held by the segments' columns and by the undo log
 * @param liveSize the share of the segments that holds live documents and tombstones
 */
public record EngineStatistics(
    long bufferDocumentCount,
    long bufferBytes,
    long indexingLagMillis,
    int segmentCount,
    int pendingMergeCount,
    long columnBytes,
    long diskBytes,
    DataSize liveSize) {
  public static final EngineStatistics EMPTY =
      new EngineStatistics(0, 0, 0, 0, 0, 0, 0, DataSize.ZERO);
}
