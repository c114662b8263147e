package com.kavra.search.transport;

/**
 * A class of traffic with its own connection and send queue to each peer, so that a large message
 * in one lane never delays a small one in another.
 */
public enum Lane {
  /** Searches and small control messages. */
  INTERACTIVE,
  /** The applied indexes of voters, for which every search and every acknowledgement waits. */
  QUORUM,
  /** Write batches and log entries. */
  WRITE,
  /** File copies. */
  BULK
}
