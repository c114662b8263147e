package com.kavra.search.engine.storage.merge;

import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.LeafSet;
import com.kavra.search.engine.storage.state.OpenLeaf;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Verifies the checksums of the segments in turn, so that damage to data that nothing reads is
 * found while the other replicas are intact. Confined to the writer thread.
 */
public final class SegmentVerifier {
  /** The average rate of reading: a 2 GiB replica is verified every 17 minutes. */
  private static final double BYTES_PER_NANOSECOND = (double) (2 << 20) / 1e9;

  private static final long MIN_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final EngineContext context;
  private final LeafSet leaves;
  private volatile boolean isVerifying;

  public SegmentVerifier(EngineContext context, LeafSet leaves) {
    this.context = context;
    this.leaves = leaves;
  }

  /** Starts to verify a segment in the background, if one is due at {@code nowNanos}. */
  public void startDueVerification(long nowNanos) {
    long diskBytes =
        leaves.getLeaves().stream().mapToLong(leaf -> leaf.getContent().getDiskBytes()).sum();
    long intervalNanos = Math.max(MIN_INTERVAL_NANOS, (long) (diskBytes / BYTES_PER_NANOSECOND));
    for (OpenLeaf leaf : leaves.getLeaves()) {
      if (!isVerifying
          && !leaf.isBuffered()
          && leaf.startVerificationIfDue(nowNanos, intervalNanos)) {
        isVerifying = true;
        leaf.retain();
        context.backgroundExecutor().execute(() -> verifyAndRelease(leaf));
      }
    }
  }

  /** Makes every segment due. */
  public void requestVerification() {
    leaves.getLeaves().forEach(OpenLeaf::requestVerification);
  }

  /** Throws if a segment is damaged, so that the replica stops. */
  public void checkUndamaged() {
    context.workingDirectory().getDamageRecorder().checkUndamaged();
  }

  private void verifyAndRelease(OpenLeaf segment) {
    try {
      segment.getContent().verifyChecksums();
      segment.getColumnsCheckpointer().verifyChecksum(context.workingDirectory());
    } catch (IOException e) {
      context.workingDirectory().getDamageRecorder().recordDamage(e);
    } finally {
      segment.release();
      isVerifying = false;
    }
  }
}
