package com.kavra.search.engine.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CloseableScopeTest {
  private final CloseableScope scope = new CloseableScope();
  private final List<String> calls = new ArrayList<>();

  @Test
  void runsEachListenerOnce() {
    scope.addCloseListener(() -> calls.add("early"));
    assertThat(calls).isEmpty();

    scope.closeScope();
    scope.addCloseListener(() -> calls.add("late"));
    scope.closeScope();

    assertThat(calls).containsExactly("early", "late");
  }
}
