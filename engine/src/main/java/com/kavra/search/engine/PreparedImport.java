package com.kavra.search.engine;

/** An exported partition that was verified and loaded, for {@link ShardEngine#attachPartition}. */
public interface PreparedImport {
  /** Frees an import that will not be attached. */
  void discard();
}
