package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.check.IndexedHistory.VersionClaim;
import com.kavra.search.acceptance.faults.history.Write;
import java.util.function.Consumer;

/** I4: no read sees a write that was refused or whose condition failed. */
final class RefusalChecker implements Checker {
  @Override
  public void check(IndexedHistory history, Consumer<String> violations) {
    for (VersionClaim claim : history.getClaims()) {
      Write write = claim.write();
      if (!write.hasVersion() && write.outcome() != Write.Outcome.UNKNOWN) {
        violations.accept("%s was applied as version %d".formatted(write, claim.version()));
      }
    }
  }
}
