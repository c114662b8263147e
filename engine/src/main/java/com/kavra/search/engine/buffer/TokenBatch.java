package com.kavra.search.engine.buffer;

import com.kavra.search.engine.leaf.ByteStringBatch;

/** The tokens of one value that have no term id yet. The fields of a chunk share one batch. */
record TokenBatch(ByteStringBatch terms, int[] positions) {
  TokenBatch() {
    this(new ByteStringBatch(), new int[ByteStringBatch.CAPACITY]);
  }
}
