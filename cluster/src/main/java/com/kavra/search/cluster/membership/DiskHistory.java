package com.kavra.search.cluster.membership;

import java.util.ArrayList;
import java.util.List;

/**
 * The last epoch of each recent start of one data directory, oldest first. An epoch that a peer
 * remembers and that is not in this history proves that the directory was rolled back (I11).
 */
record DiskHistory(List<DiskEpoch> boots) {
  static final DiskHistory INITIAL = new DiskHistory(List.of(new DiskEpoch(0, 0, 0)));

  private static final int MAX_BOOT_COUNT = 32;

  DiskEpoch getCurrentEpoch() {
    return boots.getLast();
  }

  DiskHistory startBoot(long nonce) {
    List<DiskEpoch> newBoots =
        new ArrayList<>(boots.subList(boots.size() < MAX_BOOT_COUNT ? 0 : 1, boots.size()));
    newBoots.add(new DiskEpoch(getCurrentEpoch().bootNumber() + 1, nonce, 0));
    return new DiskHistory(newBoots);
  }

  DiskHistory advanceCounter() {
    DiskEpoch current = getCurrentEpoch();
    List<DiskEpoch> newBoots = new ArrayList<>(boots);
    newBoots.set(
        boots.size() - 1,
        new DiskEpoch(current.bootNumber(), current.nonce(), current.counter() + 1));
    return new DiskHistory(newBoots);
  }

  /**
   * Returns whether the directory has passed through {@code epoch}, or is too much newer to tell.
   */
  boolean includesEpoch(DiskEpoch epoch) {
    return epoch.bootNumber() < boots.getFirst().bootNumber()
        || boots.stream()
            .anyMatch(last -> last.isSameBoot(epoch) && last.counter() >= epoch.counter());
  }
}
