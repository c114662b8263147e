package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.check.KeyTimeline.Version;
import com.kavra.search.acceptance.faults.history.Exchange;
import com.kavra.search.acceptance.faults.history.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** P2: a write applies after those acknowledged before it, and after earlier items of its bulk. */
final class WriteOrderChecker implements Checker {
  @Override
  public void check(IndexedHistory history, Consumer<String> violations) {
    for (KeyTimeline timeline : history.getTimelines()) {
      Map<Exchange, Write> lastWritesByExchange = new HashMap<>();
      for (Version version : timeline.getVersions()) {
        Write write = version.write();
        long acknowledgedVersion = timeline.getAcknowledgedVersion(write.exchange());
        if (version.number() <= acknowledgedVersion) {
          violations.accept(
              "%s has version %d, but version %d was acknowledged before it was sent"
                  .formatted(write, version.number(), acknowledgedVersion));
        }
        Write previousItem = lastWritesByExchange.put(write.exchange(), write);
        if (previousItem != null && previousItem.command().id() > write.command().id()) {
          violations.accept("bulk item %s applied before %s".formatted(previousItem, write));
        }
      }
    }
  }
}
