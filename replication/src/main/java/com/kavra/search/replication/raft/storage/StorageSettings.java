package com.kavra.search.replication.raft.storage;

/**
 * The sizes of a {@link LogStore}.
 *
 * @param segmentBytes a log file is closed at this size; truncation deletes whole files
 * @param cacheBytes how much of the durable end of each log stays in memory
 * @param minFreeDiskBytes the reserve, without which a leader refuses commands that add data
 * @param maxCatchUpBytes a voter keeps the entries that another member lacks until its log has this
 *     size, or half that of the free space
 */
public record StorageSettings(
    int segmentBytes, int cacheBytes, long minFreeDiskBytes, long maxCatchUpBytes) {}
