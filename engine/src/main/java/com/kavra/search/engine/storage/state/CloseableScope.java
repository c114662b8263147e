package com.kavra.search.engine.storage.state;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.engine.CacheScope;
import com.kavra.search.engine.Leaf;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A cache scope that runs a listener at once if it is added after the close. Thread-safe. */
final class CloseableScope implements CacheScope {
  private static final int MAX_WARMER_COUNT = 512;

  private final Predicate<Runnable> taskRunner;

  @GuardedBy("this")
  private final SequencedMap<Object, Consumer<Leaf>> warmersByKey = new LinkedHashMap<>();

  @GuardedBy("this")
  private final List<Runnable> listeners = new ArrayList<>();

  @GuardedBy("this")
  private boolean isClosed;

  @SuppressWarnings("UnnecessaryMethodReference") // The reference has its own identity.
  private final CacheScope separateScope = this::addCloseListener;

  /** Creates a scope that runs no task. */
  CloseableScope() {
    this(_ -> false);
  }

  /** Creates a scope whose {@link #tryRunWhileOpen} is {@code taskRunner}. */
  CloseableScope(Predicate<Runnable> taskRunner) {
    this.taskRunner = taskRunner;
  }

  /** Returns a scope for which nothing stays cached. */
  static CacheScope createClosed() {
    CloseableScope scope = new CloseableScope();
    scope.closeScope();
    return scope;
  }

  /** Returns a scope with the same lifetime and another identity, which shares no cached value. */
  CacheScope getSeparateScope() {
    return separateScope;
  }

  @Override
  public void addCloseListener(Runnable listener) {
    synchronized (this) {
      if (!isClosed) {
        listeners.add(listener);
        return;
      }
    }
    listener.run();
  }

  @Override
  public synchronized void putWarmer(Object key, Consumer<Leaf> warmer) {
    if (!isClosed) {
      warmersByKey.put(key, warmer);
      if (warmersByKey.size() > MAX_WARMER_COUNT) {
        warmersByKey.pollFirstEntry();
      }
    }
  }

  @Override
  public boolean tryRunWhileOpen(Runnable task) {
    return taskRunner.test(task);
  }

  synchronized List<Consumer<Leaf>> listWarmers() {
    return List.copyOf(warmersByKey.values());
  }

  /** Runs each listener once, however often it is called. */
  void closeScope() {
    List<Runnable> dueListeners;
    synchronized (this) {
      isClosed = true;
      dueListeners = List.copyOf(listeners);
      listeners.clear();
      warmersByKey.clear();
    }
    dueListeners.forEach(Runnable::run);
  }
}
