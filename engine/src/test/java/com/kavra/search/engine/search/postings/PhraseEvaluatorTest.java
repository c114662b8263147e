package com.kavra.search.engine.search.postings;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.scheduler.ExpensiveWorkMode;
import com.kavra.search.scheduler.SchedulerConfig;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.TimeSlice;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.scheduler.workers.CoreScheduler;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PhraseEvaluatorTest {
  private static final int TERM_COUNT = 1000;

  @AutoClose
  private final CoreScheduler scheduler =
      CoreScheduler.start(new SchedulerConfig(1, ExpensiveWorkMode.COOPERATIVE));

  private final MemoryAccount account = MemoryBudget.createUnlimited().openAccount();

  @Test
  void reservesThreeIntsForEachTermAndDocumentOfTheLargestBatch() {
    List<PhraseSlot> slots =
        IntStream.range(0, TERM_COUNT)
            .mapToObj(position -> new PhraseSlot(position, List.of("the")))
            .toList();
    PhraseEvaluator evaluator =
        new PhraseEvaluator(
            new PostingsKey.Phrase("text", slots, 0, /* isPrefix= */ false),
            Collections.nCopies(TERM_COUNT, List.of(TermPostings.getEmptyPostings())));

    for (int batchSize : new int[] {100, 800, 300}) {
      int[] documents = IntStream.range(0, batchSize).toArray();
      runInTask(
          () ->
              evaluator.computeFrequencies(
                  documents, batchSize, new float[batchSize], Scratch.acquireForThread()));
    }
    assertThat(account.getReservedBytes()).isEqualTo(3L * Integer.BYTES * TERM_COUNT * 800);

    runInTask(evaluator::releaseMemory);
    assertThat(account.getReservedBytes()).isZero();
  }

  private void runInTask(Runnable step) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    SearchTask task =
        new SearchTask() {
          @Override
          public boolean runSlice(TimeSlice slice) {
            step.run();
            return true;
          }

          @Override
          public void complete() {
            completion.complete(null);
          }

          @Override
          public void abort(Throwable cause) {
            completion.completeExceptionally(cause);
          }

          @Override
          public MemoryAccount getMemoryAccount() {
            return account;
          }

          @Override
          public boolean isCancelled() {
            return false;
          }
        };
    scheduler.submit(task, SearchClass.SIMPLE, /* affinityKey= */ 0);
    completion.join();
  }
}
