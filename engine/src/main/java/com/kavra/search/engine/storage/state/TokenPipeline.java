package com.kavra.search.engine.storage.state;

import com.kavra.search.engine.buffer.BufferChunk;
import com.kavra.search.engine.buffer.DocumentTokens;
import java.util.concurrent.Executor;

/**
 * The part of applying a write that no outcome depends on. One stage gives tokens their term ids
 * and counts them, and a second appends them to their postings. In a large log entry helper threads
 * run them while the writer continues; in a small one the writer runs both itself.
 *
 * <p>Confined to the writer thread, which calls {@link #finishTasks} before it publishes or reads
 * what the stages change. See journal/storage-speed.md.
 */
public final class TokenPipeline {
  /** About a hundred microseconds of work. */
  private static final int TERM_TASKS_PER_WAKE_UP = 24;

  /** Reached only if the term stage's helper has no time for these tasks, as in a bulk load. */
  private static final int POSTINGS_TASKS_PER_WAKE_UP = 24;

  /** Bounds the heap of the tokens that wait for the stages, at about 8 MB. */
  private static final long MAX_PENDING_INDEXING_BYTES = 2 << 20;

  private final DeferredTasks termStage;

  /** Gets its tasks from those of {@link #termStage}. */
  private final DeferredTasks postingsStage;

  private long pendingIndexingBytes;

  public TokenPipeline(Executor helperExecutor) {
    postingsStage = new DeferredTasks(helperExecutor, POSTINGS_TASKS_PER_WAKE_UP, null);
    termStage = new DeferredTasks(helperExecutor, TERM_TASKS_PER_WAKE_UP, postingsStage);
  }

  /** Lets helper threads run the stages until the next {@link #finishTasks}. */
  public void enableHelpers() {
    termStage.enableHelper();
    postingsStage.enableHelper();
  }

  public void addTokens(BufferChunk chunk, int document, DocumentTokens tokens) {
    termStage.submit(() -> chunk.addTokens(document, tokens, postingsStage::submit));
    pendingIndexingBytes += tokens.getIndexingBytes();
    if (pendingIndexingBytes > MAX_PENDING_INDEXING_BYTES) {
      finishTasks();
    }
  }

  /** Runs {@code task} once the documents added so far have their field lengths. */
  public void runAfterTokens(Runnable task) {
    termStage.submit(task);
  }

  /** Returns when every document added so far is searchable. */
  public void finishTasks() {
    pendingIndexingBytes = 0;
    termStage.finishTasks();
    postingsStage.finishTasks();
  }
}
