package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.model.IndexId;

/** One of the indices of a search, and the request compiled against its schema. */
record SearchedIndex(ReadPlan plan, CompiledSearch compiled) {
  IndexId getIndexId() {
    return plan.index().id();
  }
}
