package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.check.IndexedHistory.VersionClaim;
import com.kavra.search.acceptance.faults.history.Write;
import java.util.function.Consumer;

/**
 * P1: a write that was acknowledged or read is never lost. The workload ends by writing every key,
 * so a lost write leaves its version to a later one.
 */
final class DurabilityChecker implements Checker {
  @Override
  public void check(IndexedHistory history, Consumer<String> violations) {
    for (VersionClaim claim : history.getClaims()) {
      int key = claim.write().command().key();
      Write owner = history.getTimeline(key).getVersion(claim.version()).write();
      if (!owner.equals(claim.write())) {
        violations.accept(
            "version %d was given to both %s and %s"
                .formatted(claim.version(), owner, claim.write()));
      }
    }
  }
}
