package com.kavra.search.replication.ratis;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.ErrorType;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps a joiner from acting as a voter until it has the leader's configuration, which does not
 * list it (I11). Its node may once have been a voter. Stale members, and the start of the log that
 * it copies, still say so.
 *
 * <p>A marker file exists until then. Thread-safe. Every method may block.
 */
final class Admission {
  private final Path markerFile;
  private volatile boolean isAdmitted;

  /**
   * Throws {@link CorruptLogException} for a stored log that was never admitted, because Ratis
   * would start it as a voter of an old configuration. No group counts such a log.
   */
  Admission(Path directory, boolean isNewLog, boolean isFounder) throws IOException {
    markerFile = directory.resolve("joining");
    if (!isNewLog && Files.exists(markerFile)) {
      throw new CorruptLogException("the copy of the log in " + directory + " was interrupted");
    }
    isAdmitted = !isNewLog || isFounder;
    if (!isAdmitted) {
      DurableFiles.writeAtomically(markerFile, new byte[0]);
    }
  }

  /** Throws a 503 if the sender of {@code request} takes this joiner for a voter. */
  void checkRequest(TransportRpc.Request<?> request) {
    if (!isAdmitted && request.admissionIndex() == 0) {
      throw ErrorType.UNAVAILABLE.createException(
          "the replica of %s is no voter yet", request.groupId());
    }
  }

  /**
   * Must be called before the leader learns of {@code matchIndex}, on which it may make this member
   * a voter.
   */
  synchronized void recordMatchIndex(long matchIndex, TransportRpc.Request<?> request) {
    if (!isAdmitted && matchIndex >= request.admissionIndex()) {
      try {
        Files.deleteIfExists(markerFile);
        DurableFiles.syncDirectory(requireNonNull(markerFile.getParent()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      isAdmitted = true;
    }
  }
}
