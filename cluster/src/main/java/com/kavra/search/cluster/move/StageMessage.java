package com.kavra.search.cluster.move;

import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.MessageType;

/** The message by which a source's leader has each replica of the target download an export. */
final class StageMessage {
  /** Starts the download unless it has started, and returns its progress. */
  static final MessageType<Request, Progress> TYPE =
      new MessageType<>(
          "move.stage", Codec.ofRecord(Request.class), Codec.ofRecord(Progress.class));

  private StageMessage() {}

  /** Asks a replica of shard {@code targetId} to download from the sender. */
  record Request(ShardId targetId, ExportId export) {}

  /** Returns the name under which the source shares an export. */
  static String getShareName(ShardId targetId, ExportId export) {
    return "export-" + targetId + "-" + export;
  }

  record Progress(State state, long copiedBytes, long totalBytes) {
    static final Progress FAILING = new Progress(State.FAILING, 0, 0);

    boolean isDownloading() {
      return state == State.RUNNING && (totalBytes == 0 || copiedBytes < totalBytes);
    }
  }

  enum State {
    /** The replica is downloading or loading the files. */
    RUNNING,
    /** The files are durable and loaded. */
    READY,
    /** The replica is absent, or has made no progress since its last failure. */
    FAILING,
    /** The files do not fit on the disk. The replica could copy no checkpoint later either. */
    OUT_OF_SPACE,
    /** The files arrived and failed their checksums. The next request downloads them again. */
    DAMAGED
  }
}
