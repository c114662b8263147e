package com.kavra.search.cli.importer;

import java.io.IOException;
import java.util.function.LongConsumer;

/** The second pass over an input whose values have been observed. */
interface RowReader {
  void readRows(LongConsumer progress) throws IOException;
}
