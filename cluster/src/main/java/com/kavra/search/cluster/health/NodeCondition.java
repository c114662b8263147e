package com.kavra.search.cluster.health;

/** Whether a node should get traffic and leaderships, and if not, why. */
public enum NodeCondition {
  HEALTHY,
  /** Its code is not compiled and its caches are not filled yet. */
  COLD,
  /** Its CPU or its disk is much slower than those of its peers. */
  SLOW,
  /** It still serves requests, and is about to close its ports. */
  STOPPING
}
