package com.kavra.search.cluster.membership;

import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.metadata.StateFile;
import com.kavra.search.model.codec.Codec;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last durable {@link DiskEpoch}, in memory that outlives the process but is not part of the
 * disk. It shows a rollback that no running peer knows of (I11). The record of a rollback stays
 * unchanged until an operator deletes it or runs a recovery. Thread-safe.
 */
final class EpochRecord {
  static final EpochRecord NONE =
      new EpochRecord(null, /* isSoleVoter= */ false, /* showsRollback= */ false);

  private static final Logger LOGGER = LoggerFactory.getLogger(EpochRecord.class);
  private static final Codec<DiskEpoch> CODEC = Codec.ofRecord(DiskEpoch.class);

  private final @Nullable StateFile<DiskEpoch> file;
  private final boolean isSoleVoter;
  private volatile boolean showsRollback;

  private EpochRecord(
      @Nullable StateFile<DiskEpoch> file, boolean isSoleVoter, boolean showsRollback) {
    this.file = file;
    this.isSoleVoter = isSoleVoter;
    this.showsRollback = showsRollback;
  }

  /**
   * Compares {@code history} with the record in {@code recordDirectory}. Blocks.
   *
   * @param isSoleVoter whether the disk says that the metadata group has no other voter
   */
  static EpochRecord open(Path recordDirectory, DiskHistory history, boolean isSoleVoter) {
    StateFile<DiskEpoch> file = new StateFile<>(recordDirectory.resolve("disk-epoch"), CODEC);
    try {
      return new EpochRecord(file, isSoleVoter, !history.includesEpoch(file.read()));
    } catch (CorruptStateException | UncheckedIOException e) {
      LOGGER.debug("No disk epoch is recorded in {}", recordDirectory, e);
      return new EpochRecord(file, isSoleVoter, /* showsRollback= */ false);
    }
  }

  /**
   * Returns the message for an operator, or null unless the disk of a sole voter was rolled back.
   */
  @Nullable String findRollbackMessage() {
    return file == null || !isSoleVoter || !showsRollback
        ? null
        : "the data directory is an older copy of the one that this node last used, and serving it alone would lose the later writes. If the cluster has other nodes, list them in cluster.seeds, and start them. To continue from this copy instead, stop this node and delete [%s]"
            .formatted(file.path());
  }

  boolean showsRollback() {
    return showsRollback;
  }

  /** Resumes recording, because an operator has chosen to continue from this disk. */
  void acceptRollback() {
    showsRollback = false;
  }

  /** {@code epoch} must be durable. Blocks. */
  void recordEpoch(DiskEpoch epoch) {
    try {
      if (file != null && !showsRollback) {
        file.overwrite(epoch);
      }
    } catch (UncheckedIOException e) {
      LOGGER.debug("Cannot record the disk epoch; the next write tries again", e);
    }
  }
}
