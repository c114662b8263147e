/** Immutable segments on disk, and the writer that flushes, merges and exports them. */
@NullMarked
package com.kavra.search.engine.segment;

import org.jspecify.annotations.NullMarked;
