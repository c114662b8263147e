/** What the loops over batches of documents share: temporary arrays and SIMD compaction. */
@NullMarked
package com.kavra.search.engine.batch;

import org.jspecify.annotations.NullMarked;
