package com.kavra.search.cluster.search.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.replication.simulated.Simulator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ExpensiveAdmissionTest {
  private final Simulator simulator = new Simulator(1);
  private final ExpensiveAdmission admission =
      new ExpensiveAdmission(simulator.startProcess("node").createSerialExecutor(), () -> 1);

  @Test
  void passesThePermitToTheOldestSearchThatStillWaits() {
    CompletableFuture<Void> running = admission.acquireTicket();
    CompletableFuture<Void> disconnected = admission.acquireTicket();
    CompletableFuture<Void> second = admission.acquireTicket();
    CompletableFuture<Void> third = admission.acquireTicket();

    admission.releaseTicket(disconnected);
    admission.releaseTicket(running);
    simulator.runFor(Duration.ofMillis(10));

    assertThat(second).isCompleted();
    assertThat(third).isNotDone();
  }

  @Test
  void keepsThePermitOfASearchThatEndsWhileItIsGranted() {
    CompletableFuture<Void> running = admission.acquireTicket();
    CompletableFuture<Void> next = admission.acquireTicket();

    admission.releaseTicket(running);
    admission.releaseTicket(next);
    simulator.runFor(Duration.ofMillis(10));

    assertThat(admission.acquireTicket()).isCompleted();
    assertThat(admission.acquireTicket()).isNotDone();
  }

  @Test
  void answersBusyAfterTheLongestWaitWithoutCreatingAPermit() {
    admission.acquireTicket();
    CompletableFuture<Void> waiting = admission.acquireTicket();

    simulator.runFor(ExpensiveAdmission.MAX_WAIT.plusMillis(10));
    admission.releaseTicket(waiting);

    assertThat(KavraException.from(waiting.exceptionNow()).getType()).isEqualTo(ErrorType.BUSY);
    assertThat(admission.acquireTicket()).isNotDone();
  }

  @Test
  void answersBusyAtOnceWhenTooManyWait() {
    for (int i = 0; i <= ExpensiveAdmission.MAX_WAITING_COUNT; i++) {
      assertThat(admission.acquireTicket()).isNotCompletedExceptionally();
    }

    assertThat(admission.acquireTicket()).isCompletedExceptionally();
  }
}
