package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An arriving reply counts against the node's memory, but not against its read's own limit. */
final class ReplyReservationTest {
  private static final int MEBIBYTE = 1 << 20;

  /** One request may hold 64 MiB, and all large ones 96 MiB. */
  private final MemoryBudget budget = new MemoryBudget(128 * MEBIBYTE);

  private final MemoryAccount readAccount = budget.openAccount();
  private final ArrivingReplies replies = new ArrivingReplies(readAccount);

  @Test
  void hedgedReplyDoesNotTakeAReadPastItsLimit() {
    readAccount.reserve(36 * MEBIBYTE);
    ReplyReservation first = createReservation();
    ReplyReservation hedge = createReservation();

    first.reserveBytes(18 * MEBIBYTE);
    hedge.reserveBytes(18 * MEBIBYTE);
    assertThat(budget.getUsedBytes()).isEqualTo(72 * MEBIBYTE);

    first.releaseOrThrowRefusal();
    hedge.releaseOrThrowRefusal();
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
  void hedgeThatFillsTheNodeGets429() {
    createReservation().reserveBytes(50 * MEBIBYTE);
    replies.recordHedge();

    assertRefusal(50 * MEBIBYTE, ErrorType.BUSY);
  }

  @Test
  @ExpectedToFail(
      value = "a read does not know the account of its local sub-request",
      withExceptions = AssertionError.class)
  void onlyReadOfANodeGets413IfItsLocalShardLeavesNoRoom() {
    MemoryAccount localSubRequest = budget.openAccount();
    localSubRequest.reserve(50 * MEBIBYTE);

    assertRefusal(50 * MEBIBYTE, ErrorType.TOO_LARGE);
  }

  private void assertRefusal(int replyBytes, ErrorType expectedType) {
    assertThatThrownBy(() -> createReservation().reserveBytes(replyBytes))
        .isInstanceOfSatisfying(
            KavraException.class, error -> assertThat(error.getType()).isEqualTo(expectedType));
  }

  private ReplyReservation createReservation() {
    SubRequest request =
        new SubRequest(new PeerState(new NodeId(1), 0), 1, 0, /* isFollowUp= */ true, () -> {});
    return new ReplyReservation(request, replies);
  }
}
