package com.kavra.search.engine.search.pass;

import com.kavra.search.engine.batch.Scratch;
import java.util.ArrayList;
import java.util.List;

/** The passes of one search in one leaf, which run one after another. Not thread-safe. */
public final class LeafPlan implements LeafPass {
  private final List<LeafPass> passes = new ArrayList<>(4);
  private int passIndex;

  public void addPass(LeafPass pass) {
    passes.add(pass);
  }

  @Override
  public boolean advance(Scratch scratch) {
    while (passIndex < passes.size() && passes.get(passIndex).advance(scratch)) {
      passIndex++;
    }
    return passIndex == passes.size();
  }
}
