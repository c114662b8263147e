package com.kavra.search.replication.ratis;

import com.kavra.search.replication.ReplicatedGroup;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.ThreadPool;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis settings that differ from its defaults. */
final class RatisProperties {
  private static final int SEGMENT_BYTES = 4 << 20;
  private static final int MAX_ENTRY_BYTES = ReplicatedGroup.MAX_COMMAND_BYTES + 1024;

  /** Each log allocates this much direct memory. Ratis accepts no less. */
  static final int WRITE_BUFFER_BYTES = MAX_ENTRY_BYTES + 8;

  private RatisProperties() {}

  static RaftProperties create(Path directory, boolean isFoundingLeader) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

    Rpc.setTimeoutMin(properties, toDuration(800));
    Rpc.setTimeoutMax(properties, toDuration(1400));
    if (isFoundingLeader) {
      Rpc.setFirstElectionTimeoutMin(properties, toDuration(10));
      Rpc.setFirstElectionTimeoutMax(properties, toDuration(20));
    }
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toDuration(1000));
    // By default a pause of a minute closes the server permanently.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));
    // Retries are deduplicated above the log, and followers fill this cache too.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(1000));
    ThreadPool.setServerCached(properties, false);
    ThreadPool.setServerSize(properties, 1);
    ThreadPool.setClientCached(properties, false);
    ThreadPool.setClientSize(properties, 1);

    // The appender sends the commit index itself; metadata entries would double the fsyncs.
    Log.setLogMetadataEnabled(properties, false);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(SEGMENT_BYTES));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setPurgeGap(properties, 1);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(WRITE_BUFFER_BYTES));
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
    Log.Appender.setInstallSnapshotEnabled(properties, false);
    return properties;
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
