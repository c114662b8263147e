package com.kavra.search.replication;

import com.kavra.search.replication.files.FileTransfer;
import com.kavra.search.replication.group.GroupHost;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** A node's entry point to replicated groups and file copies. Thread-safe. */
public final class ReplicationService {
  private final FileTransfer fileTransfer;
  private final GroupHost groupHost;

  /**
   * Registers the message handlers.
   *
   * @param timerExecutor starts read barrier rounds under load, so it must run no long task
   * @param fileExecutor runs blocking file operations
   * @param readQueueDelayNanos how long a read that passes its barrier now would wait for a worker
   */
  public ReplicationService(
      Transport transport,
      LogFactory logFactory,
      SerialExecutor timerExecutor,
      Executor fileExecutor,
      LongSupplier readQueueDelayNanos,
      ReplicationSettings settings) {
    fileTransfer =
        new FileTransfer(transport, timerExecutor, fileExecutor, settings.fileCopyBytesPerSecond());
    groupHost =
        new GroupHost(
            transport,
            logFactory,
            timerExecutor,
            fileExecutor,
            fileTransfer,
            readQueueDelayNanos,
            settings);
  }

  /**
   * Opens this node's replica of a group, which must not be open. The future completes on {@code
   * groupExecutor}, before the first call to {@code stateMachine}. It fails with {@link
   * CorruptLogException} if the stored log is damaged.
   */
  public <R> CompletableFuture<ReplicatedGroup<R>> openGroup(
      GroupConfig config, StateMachine<R> stateMachine, SerialExecutor groupExecutor) {
    return groupHost.openGroup(config, stateMachine, groupExecutor);
  }

  public FileTransfer getFileTransfer() {
    return fileTransfer;
  }
}
