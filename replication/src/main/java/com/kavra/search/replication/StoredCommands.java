package com.kavra.search.replication;

import java.util.function.ObjLongConsumer;

/**
 * The commands of a log that is not open, including uncommitted ones and those that a checkpoint
 * covers.
 */
@FunctionalInterface
public interface StoredCommands {
  /** Passes each command and its index to {@code consumer}, in order. Blocks. */
  void forEachCommand(ObjLongConsumer<byte[]> consumer);
}
