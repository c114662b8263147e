package com.kavra.search.acceptance.faults.workload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Clients that each repeat one step on a thread of their own. One thread calls the methods. */
public final class ClientLoops {
  private final List<CompletableFuture<Void>> loops = new ArrayList<>();
  private volatile boolean isStopped;

  public void startLoop(Duration interval, Runnable step) {
    Runnable loop =
        () -> {
          while (!isStopped) {
            step.run();
            sleepUninterruptibly(interval);
          }
        };
    loops.add(CompletableFuture.runAsync(loop, Thread::startVirtualThread));
  }

  /** Waits for the last step of each client, and throws if any step has. */
  public void stop() {
    isStopped = true;
    loops.forEach(CompletableFuture::join);
  }
}
