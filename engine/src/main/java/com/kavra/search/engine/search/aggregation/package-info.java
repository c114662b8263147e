/** Computes aggregations over batches of matching documents. */
@NullMarked
package com.kavra.search.engine.search.aggregation;

import org.jspecify.annotations.NullMarked;
