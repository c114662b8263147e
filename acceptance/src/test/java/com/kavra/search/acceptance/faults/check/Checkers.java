package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.history.History;
import java.util.ArrayList;
import java.util.List;

/** Runs every checker. docs/reference/guarantees.md maps them to the promises. */
public final class Checkers {
  private static final List<Checker> CHECKERS =
      List.of(
          new DurabilityChecker(),
          new RefusalChecker(),
          new AtMostOnceChecker(),
          new WriteOrderChecker(),
          new WriteConditionChecker(),
          new FreshnessChecker(),
          new DocumentContentChecker(),
          new DuplicateChecker(),
          new CountChecker());

  private Checkers() {}

  public static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    history
        .invalidResponses()
        .forEach(text -> violations.add(new Violation("InvalidResponse", text)));
    IndexedHistory indexedHistory = new IndexedHistory(history);
    for (Checker checker : CHECKERS) {
      String name = checker.getClass().getSimpleName();
      checker.check(indexedHistory, text -> violations.add(new Violation(name, text)));
    }
    return violations;
  }
}
