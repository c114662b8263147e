package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.history.Read;
import com.kavra.search.acceptance.faults.history.Read.Hit;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** P3 and I6: a search returns a document at most once. */
final class DuplicateChecker implements Checker {
  @Override
  public void check(IndexedHistory history, Consumer<String> violations) {
    for (Read read : history.getReads()) {
      Set<Integer> keys = new HashSet<>();
      for (Hit hit : read.hits()) {
        if (!keys.add(hit.key())) {
          violations.accept("%s returned key %d twice".formatted(read, hit.key()));
        }
      }
    }
  }
}
