package com.kavra.search.benchmark.node;

import com.kavra.search.benchmark.check.CheckResults;
import com.kavra.search.benchmark.check.ExpectedState;
import com.kavra.search.benchmark.workload.Corpus;
import com.kavra.search.benchmark.workload.SeenTexts;

/** What the coordinators of a run share. Thread-safe. */
record TrafficContext(
    RemoteShard shard,
    ExpectedState state,
    SeenTexts seenTexts,
    LatencyRecorder recorder,
    CheckResults checks) {
  Corpus getCorpus() {
    return state.getListings().getCorpus();
  }
}
