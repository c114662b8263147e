package com.kavra.search.replication.group.checkpoint;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.files.InsufficientSpaceException;
import com.kavra.search.replication.group.checkpoint.CheckpointDownloader.DownloadedCheckpoint;
import com.kavra.search.replication.group.state.GroupCheckpoint;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.ReplicatedLog;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a replica's state with a peer's checkpoint, when the log lacks entries or the state
 * machine cannot apply one.
 *
 * <pre>
 * IDLE -> DOWNLOADING -> DOWNLOADED -> INSTALLING -> IDLE
 *              \-> IDLE, after a failure; the next attempt starts at the next tick
 * </pre>
 *
 * <p>A source is kept after a network failure, so that the copy can resume. The next peer is tried
 * after several, or at once if the files are unreadable or damaged.
 *
 * <p>Confined to the group's executor.
 */
public final class CheckpointInstaller {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointInstaller.class);

  private static final int MAX_ATTEMPTS_PER_SOURCE = 3;

  /** The replica whose state is replaced. */
  public interface Target {
    GroupCheckpoint getAppliedState();

    /** Returns the other nodes that may have a checkpoint, the leader first. */
    List<NodeId> getPeers();

    void onCheckpointInstalled(GroupCheckpoint checkpoint);

    void applyCommittedEntries();

    void stopAfterFailure(Throwable cause);
  }

  private enum Phase {
    IDLE,
    DOWNLOADING,
    DOWNLOADED,
    INSTALLING
  }

  private record LogRequest(long minimumIndex, CompletableFuture<LogCheckpoint> future) {}

  private final GroupContext context;
  private final ReplicatedLog log;
  private final CheckpointScheduler writer;
  private final CheckpointDownloader downloader;
  private final Target target;
  private volatile Phase phase = Phase.IDLE;
  private @Nullable DownloadedCheckpoint downloaded;
  private @Nullable LogRequest logRequest;

  /** The entry that the state machine cannot apply, or 0. */
  private volatile long blockedIndex;

  private @Nullable NodeId source;
  private int remainingSourceAttempts;

  /** During a forced change of voters, the only peers that remain. */
  private @Nullable List<NodeId> survivors;

  /** The entry that the {@link #survivors} are told is committed. No leader tells them. */
  private long peerCommitIndex;

  public CheckpointInstaller(
      GroupContext context, ReplicatedLog log, CheckpointScheduler writer, Target target) {
    this.context = context;
    this.log = log;
    this.writer = writer;
    this.downloader = new CheckpointDownloader(context);
    this.target = target;
  }

  /** Called on any thread. */
  public boolean isCopying() {
    return phase == Phase.DOWNLOADING || phase == Phase.INSTALLING;
  }

  /** Called on any thread. */
  public boolean hasBlockedEntry() {
    return blockedIndex != 0;
  }

  /** Returns the index of the entry that cannot be applied, or 0. Called on any thread. */
  public long getBlockedIndex() {
    return blockedIndex;
  }

  /** Returns whether no entry may be applied now. */
  public boolean isApplyBlocked() {
    return blockedIndex != 0 || phase == Phase.INSTALLING;
  }

  public void requestForStateMachine(long index) {
    blockedIndex = index;
    startDownload();
  }

  public void cancelRequestForStateMachine() {
    blockedIndex = 0;
  }

  public CompletableFuture<LogCheckpoint> requestForLog(long minimumIndex) {
    if (target.getAppliedState().getIndex() >= minimumIndex) {
      return writer.ensureCheckpoint(minimumIndex).thenApply(GroupCheckpoint::log);
    }
    CompletableFuture<LogCheckpoint> future = new CompletableFuture<>();
    failLogRequest(new IllegalStateException("replaced by a request for index " + minimumIndex));
    logRequest = new LogRequest(minimumIndex, future);
    startDownload();
    installIfReady();
    return future;
  }

  /**
   * Prepares a forced change of voters. The state machine gets its blocked entry again, and a
   * checkpoint from beyond the end of the log is discarded, since other entries take those indexes.
   */
  public void restartWithSurvivors(List<NodeId> peers, long peerCommitIndex) {
    survivors = peers;
    this.peerCommitIndex = peerCommitIndex;
    source = null;
    remainingSourceAttempts = 0;
    if (phase == Phase.DOWNLOADED
        && requireNonNull(downloaded).index() > log.getLastPosition().index()) {
      finishAttempt(new CancellationException("the checkpoint is past the end of the log"));
    }
    if (phase != Phase.DOWNLOADED) {
      blockedIndex = 0;
    }
  }

  public void clearSurvivors() {
    survivors = null;
  }

  public void onTick() {
    startDownload();
  }

  /**
   * Installs a downloaded checkpoint. Unless the log asked for it, the log must first have
   * committed its last entry: a checkpoint must never get ahead of the log unannounced.
   */
  public void installIfReady() {
    DownloadedCheckpoint checkpoint = downloaded;
    if (phase != Phase.DOWNLOADED || checkpoint == null) {
      return;
    }
    if (checkpoint.index() <= target.getAppliedState().getIndex()) {
      finishAttempt(new CancellationException("the replica has passed the checkpoint"));
      return;
    }
    if (logRequest == null && log.readCommitted(checkpoint.index(), 1).isEmpty()) {
      return;
    }
    phase = Phase.INSTALLING;
    writer
        .installCheckpoint(checkpoint.directory(), target::onCheckpointInstalled)
        .whenCompleteAsync(this::finishInstall, context.executor());
  }

  public CompletableFuture<Void> close() {
    blockedIndex = 0;
    failLogRequest(new IllegalStateException("group " + context.groupId() + " is closed"));
    return downloader.close();
  }

  private void startDownload() {
    if (phase != Phase.IDLE || (logRequest == null && blockedIndex == 0)) {
      return;
    }
    if (remainingSourceAttempts == 0) {
      selectNextSource();
    }
    remainingSourceAttempts--;
    if (source == null) {
      return;
    }
    long minimumIndex = Math.max(blockedIndex, logRequest == null ? 0 : logRequest.minimumIndex);
    LOGGER.info("Copying a checkpoint of {} from node {}", context.groupId(), source);
    phase = Phase.DOWNLOADING;
    downloader
        .downloadCheckpoint(source, minimumIndex, findPeerCommitPosition())
        .whenComplete(
            (checkpoint, failure) -> {
              if (failure == null) {
                downloaded = checkpoint;
                phase = Phase.DOWNLOADED;
                installIfReady();
              } else if (KavraException.unwrap(failure)
                  instanceof InsufficientSpaceException cause) {
                // The owner replaces the replica, which frees its outdated files first.
                target.stopAfterFailure(cause);
              } else {
                finishAttempt(KavraException.unwrap(failure));
              }
            });
  }

  private @Nullable LogPosition findPeerCommitPosition() {
    List<LogEntry> entries = survivors == null ? List.of() : log.readCommitted(peerCommitIndex, 1);
    return entries.isEmpty() ? null : new LogPosition(entries.getFirst().term(), peerCommitIndex);
  }

  /** Returns the peers in turn, since any of them may be down or blocked at the same entry. */
  private void selectNextSource() {
    List<NodeId> peers = survivors != null ? survivors : target.getPeers();
    source =
        peers.isEmpty()
            ? null
            : peers.get(((source == null ? -1 : peers.indexOf(source)) + 1) % peers.size());
    remainingSourceAttempts = source == null ? 1 : MAX_ATTEMPTS_PER_SOURCE;
  }

  private void finishInstall(GroupCheckpoint checkpoint, @Nullable Throwable failure) {
    if (failure != null
        && KavraException.unwrap(failure) instanceof CorruptCheckpointException damage) {
      finishAttempt(damage);
      target.applyCommittedEntries();
      return;
    }
    if (failure != null) {
      // Whether the state machine holds the old state or the new one is unknown.
      target.stopAfterFailure(KavraException.unwrap(failure));
      return;
    }
    LOGGER.info("Installed checkpoint {} of {}", checkpoint.getIndex(), context.groupId());
    source = null;
    remainingSourceAttempts = 0;
    if (checkpoint.getIndex() >= blockedIndex) {
      blockedIndex = 0;
    }
    if (logRequest != null) {
      logRequest.future.complete(checkpoint.log());
      logRequest = null;
    }
    resetPhase();
    target.applyCommittedEntries();
  }

  private void finishAttempt(Throwable failure) {
    LOGGER.info("The copy of a checkpoint of {} failed: {}", context.groupId(), failure.toString());
    if (source != null
        && !(CheckpointDownloader.isNetworkFailure(failure)
            || failure instanceof CancellationException)) {
      downloader.reportFailure(source, failure);
      remainingSourceAttempts = 0;
    }
    failLogRequest(failure);
    resetPhase();
  }

  private void resetPhase() {
    downloaded = null;
    phase = Phase.IDLE;
    downloader.finishInstall();
  }

  private void failLogRequest(Throwable failure) {
    LogRequest failed = logRequest;
    logRequest = null;
    if (failed != null) {
      failed.future.completeExceptionally(failure);
    }
  }
}
