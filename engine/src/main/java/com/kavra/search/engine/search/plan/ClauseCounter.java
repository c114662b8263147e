package com.kavra.search.engine.search.plan;

import com.kavra.search.model.ErrorType;
import com.kavra.search.scheduler.CurrentTask;
import org.jspecify.annotations.Nullable;

/** Bounds the size of one request's plan (I12). Not thread-safe. */
final class ClauseCounter {
  /** OpenSearch's default {@code indices.query.bool.max_clause_count}. */
  private static final int MAX_CLAUSE_COUNT = 1024;

  private final @Nullable ClauseCounter parent;
  private final int exemptCount;
  private int clauseCount;
  private int repeatedClauseCount;

  ClauseCounter() {
    this(0);
  }

  /** Creates a counter that allows {@code exemptCount} clauses beyond the limit. */
  ClauseCounter(int exemptCount) {
    parent = null;
    this.exemptCount = exemptCount;
  }

  /** Creates the counter of a query whose clauses {@code parent} has counted already. */
  ClauseCounter(ClauseCounter parent) {
    this.parent = parent;
    exemptCount = parent.exemptCount;
  }

  /** Counts {@code count} more terms or ranges, and throws a 400 past the limit. */
  void addClauses(int count) {
    CurrentTask.pollPreemption();
    clauseCount += count;
    checkCount(clauseCount - exemptCount);
    if (parent != null) {
      parent.repeatedClauseCount += count;
    }
  }

  /** Returns the number of compiled clauses, with repetitions. */
  int getClauseCount() {
    return clauseCount + repeatedClauseCount;
  }

  /** Throws a 400 if {@code count} clauses exceed the limit. */
  static void checkCount(int count) {
    if (count > MAX_CLAUSE_COUNT) {
      throw ErrorType.INVALID_QUERY.createException(
          "too many clauses: a search may have at most %d terms and ranges over all its fields",
          MAX_CLAUSE_COUNT);
    }
  }
}
