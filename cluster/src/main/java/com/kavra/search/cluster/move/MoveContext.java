package com.kavra.search.cluster.move;

import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.replication.files.FileTransfer;
import com.kavra.search.transport.Transport;
import java.util.concurrent.Executor;

/** The node's services that the source of a move uses. */
record MoveContext(
    Transport transport,
    ShardClient shardClient,
    FileTransfer fileTransfer,
    Executor fileExecutor,
    PartitionWarmer warmer) {}
