package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Writes through {@link ShopFixture#ALIAS}, and knows which write each document may show. The high
 * bits of a value number its write, and jobs add to the low bits.
 */
final class AliasHistory {
  static final int JOB_BIT_COUNT = 31;

  private static final int WRITE_COUNT = 8;

  private record Revision(String id, long sequenceNumber, long primaryTerm) {}

  private final ShopFixture shop;
  private final SplittableRandom random;
  private final Set<Revision> revisions = new HashSet<>();
  private final SetMultimap<String, Long> possibleWrites = HashMultimap.create();
  private final Map<String, SetMultimap<String, Long>> possibleWritesBySnapshot = new HashMap<>();

  /** The snapshots that may yet read a later write. */
  private final Map<String, CompletableFuture<SnapshotJob>> unfinishedSnapshots = new HashMap<>();

  private long nextWriteNumber = 1;

  AliasHistory(ShopFixture shop, SplittableRandom random) {
    this.shop = shop;
    this.random = random;
    ShopFixture.writeAll(shop.client, ALIAS, 0);
    adoptCurrentDocuments();
  }

  /** Writes for {@code duration}, and requires that no id repeats a {@code _seq_no} and term. */
  void writeDocuments(Duration duration) {
    for (int i = 0; i < WRITE_COUNT; i++) {
      unfinishedSnapshots.values().removeIf(this::hasSucceeded);
      long number = nextWriteNumber++;
      WriteRequest request =
          ShopFixture.createWrite(
              ALIAS, random.nextInt(ShopFixture.DOCUMENT_COUNT), number << JOB_BIT_COUNT);
      WriteOutcome outcome = shop.simulator.waitFor(shop.client.startBulk(request)).getFirst();
      if (outcome instanceof WriteOutcome.Success success) {
        possibleWrites.removeAll(request.id());
        Revision revision = new Revision(request.id(), success.seqNo(), success.primaryTerm());
        assertThat(revisions.add(revision)).as("the alias repeats %s", revision).isTrue();
      }
      addPossibleWrite(request.id(), number);
      shop.simulator.runFor(duration.dividedBy(WRITE_COUNT));
    }
  }

  void startSnapshot(String name) {
    possibleWritesBySnapshot.put(name, HashMultimap.create(possibleWrites));
    unfinishedSnapshots.put(name, shop.startSnapshot(name, ALIAS));
  }

  void checkAcknowledgedWrites() {
    checkWrites(possibleWrites, "the alias lacks an acknowledged write");
  }

  /** Requires that each document is from between the request of the snapshot and its end. */
  void checkRestoredWrites(String snapshotName) {
    checkWrites(possibleWritesBySnapshot.get(snapshotName), "the restore is no past state");
  }

  /** Continues from the documents that a restore, or a recovery of the alias's index, has left. */
  void adoptCurrentDocuments() {
    possibleWrites.clear();
    readWriteNumbers().forEach(this::addPossibleWrite);
  }

  private boolean hasSucceeded(CompletableFuture<SnapshotJob> start) {
    return start.state() == Future.State.SUCCESS
        && shop.cluster.getNewestMap().findSnapshotJob(start.join().id()) == null;
  }

  private void addPossibleWrite(String id, long number) {
    possibleWrites.put(id, number);
    unfinishedSnapshots
        .keySet()
        .forEach(name -> possibleWritesBySnapshot.get(name).put(id, number));
  }

  private void checkWrites(SetMultimap<String, Long> expectedWrites, String violation) {
    assertThat(readWriteNumbers())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .allSatisfy(
            (id, number) ->
                assertThat(number).as("%s: [%s]", violation, id).isIn(expectedWrites.get(id)));
  }

  private Map<String, Long> readWriteNumbers() {
    return Maps.transformValues(shop.readValues(ALIAS), value -> value >> JOB_BIT_COUNT);
  }
}
