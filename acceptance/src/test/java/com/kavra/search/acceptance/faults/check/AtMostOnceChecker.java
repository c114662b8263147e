package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.check.IndexedHistory.VersionClaim;
import com.kavra.search.acceptance.faults.check.KeyTimeline.Version;
import com.kavra.search.acceptance.faults.history.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * I3: no write has two versions, and no document has more versions than writes that can have
 * produced them. The second rule also finds a refused write that applied unseen.
 */
final class AtMostOnceChecker implements Checker {
  @Override
  public void check(IndexedHistory history, Consumer<String> violations) {
    Map<Write, Long> versionsByWrite = new HashMap<>();
    for (VersionClaim claim : history.getClaims()) {
      Long otherVersion = versionsByWrite.put(claim.write(), claim.version());
      if (otherVersion != null) {
        violations.accept(
            "%s has versions %d and %d".formatted(claim.write(), otherVersion, claim.version()));
      }
    }
    history.getTimelines().forEach(timeline -> checkGaps(timeline, violations));
  }

  private static void checkGaps(KeyTimeline timeline, Consumer<String> violations) {
    long knownCount = 0;
    for (Version version : timeline.getVersions()) {
      knownCount++;
      long gapCount = version.number() - knownCount;
      if (gapCount == 0 || !version.write().hasVersion()) {
        continue;
      }
      int unresolvedCount = timeline.getUnresolvedWrites(version.write().exchange()).size();
      if (gapCount > unresolvedCount) {
        violations.accept(
            "%d versions before %s have no known write, and only %d writes have an unknown outcome"
                .formatted(gapCount, version.write(), unresolvedCount));
        return;
      }
    }
  }
}
