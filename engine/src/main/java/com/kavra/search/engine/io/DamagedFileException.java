package com.kavra.search.engine.io;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A file of an open engine failed a checksum. The read that found the damage can be repeated on
 * another replica, and this replica must stop.
 */
public final class DamagedFileException extends UncheckedIOException {
  DamagedFileException(IOException cause) {
    super("a segment is damaged", cause);
  }
}
