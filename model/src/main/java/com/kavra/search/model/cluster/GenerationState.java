package com.kavra.search.model.cluster;

/** The life cycle of a generation, in order. The shards' logs decide; this records progress. */
public enum GenerationState {
  /** Its partitions are being created on their shards. Requests are not routed to it. */
  OPENING,

  /** The newest generation, which receives new ids. */
  OPEN,

  /** A newer generation is open, and some of this one's partitions may not be sealed yet. */
  SEALING,

  /** Every partition is sealed. */
  SEALED,

  /** Every partition is empty, and some may be retired already. */
  RETIRING
}
