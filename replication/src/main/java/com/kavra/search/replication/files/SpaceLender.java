package com.kavra.search.replication.files;

import java.io.IOException;

/** Holds disk space that the copy of a checkpoint may borrow. */
public interface SpaceLender {
  SpaceLender NONE = (_, _) -> false;

  /**
   * Frees at least {@code missingBytes} and returns true, or changes nothing. Blocks.
   *
   * @param freeBytesAfterCopy the free space that the copy would leave without a loan; may be
   *     negative
   */
  boolean tryLendSpace(long missingBytes, long freeBytesAfterCopy) throws IOException;
}
