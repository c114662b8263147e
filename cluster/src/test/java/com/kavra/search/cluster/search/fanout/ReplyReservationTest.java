package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An arriving reply counts against the node's memory, but not against its read's own limit. */
final class ReplyReservationTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final long SEARCH_ID = 7;

  /** One request may hold 64 MiB, and all large ones 96 MiB. */
  private final MemoryBudget budget = new MemoryBudget(128 * MEBIBYTE);

  private final MemoryAccount readAccount = openAccount(SEARCH_ID);

  @Test
  void hedgedReplyDoesNotTakeAReadPastItsLimit() {
    readAccount.reserve(36 * MEBIBYTE);
    ReplyReservation first = createReservation();
    ReplyReservation hedge = createReservation();

    first.reserveBytes(18 * MEBIBYTE);
    hedge.reserveBytes(18 * MEBIBYTE);
    assertThat(budget.getUsedBytes()).isEqualTo(72 * MEBIBYTE);

    first.releaseAccount();
    hedge.releaseAccount();
    assertThat(budget.getUsedBytes()).isEqualTo(36 * MEBIBYTE);
  }

  @Test
  void replyAboveTheLimitOfARequestGets413() {
    assertRefusal(65 * MEBIBYTE, ErrorType.TOO_LARGE);
  }

  @Test
  void onlyReadOfANodeGets413IfItsRepliesCanNeverFit() {
    createReservation().reserveBytes(50 * MEBIBYTE);

    assertRefusal(50 * MEBIBYTE, ErrorType.TOO_LARGE);
  }

  @Test
  void onlyReadOfANodeGets413IfItsLocalShardLeavesNoRoom() {
    MemoryAccount localSubRequest = openAccount(SEARCH_ID);
    localSubRequest.reserve(50 * MEBIBYTE);

    assertRefusal(50 * MEBIBYTE, ErrorType.TOO_LARGE);
  }

  @Test
  void readThatFitsAnIdleNodeGets429BesideAnother() {
    openAccount(SEARCH_ID + 1).reserve(30 * MEBIBYTE);
    openAccount(SEARCH_ID).reserve(40 * MEBIBYTE);
    MemoryAccount endedSubRequest = openAccount(SEARCH_ID);
    endedSubRequest.reserve(20 * MEBIBYTE);
    endedSubRequest.close();

    assertRefusal(40 * MEBIBYTE, ErrorType.BUSY);
  }

  @Test
  void abandoningAReplyThatIsArrivingCancelsIt() {
    SubRequest request = createRequest();
    ReplyReservation reservation = request.createReplyReservation(budget, SEARCH_ID);
    CompletableFuture<Void> response = new CompletableFuture<>();
    reservation.attachResponse(response);
    reservation.reserveBytes(42 * MEBIBYTE);
    assertThat(response).isNotDone();

    request.markEnded();

    assertThat(response).isCancelled();
  }

  private MemoryAccount openAccount(long searchId) {
    MemoryAccount account = budget.openAccount();
    account.joinGroup(searchId);
    return account;
  }

  private void assertRefusal(int replyBytes, ErrorType expectedType) {
    assertThatThrownBy(() -> createReservation().reserveBytes(replyBytes))
        .isInstanceOfSatisfying(
            KavraException.class, error -> assertThat(error.getType()).isEqualTo(expectedType));
  }

  private ReplyReservation createReservation() {
    return createRequest().createReplyReservation(budget, SEARCH_ID);
  }

  private static SubRequest createRequest() {
    return new SubRequest(new PeerState(new NodeId(1), 0), 1, 0, /* isFollowUp= */ true, () -> {});
  }
}
