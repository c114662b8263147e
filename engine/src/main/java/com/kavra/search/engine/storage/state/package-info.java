/**
 * An open engine's leaves, their snapshots and the partition counters, which the other parts share.
 */
@NullMarked
package com.kavra.search.engine.storage.state;

import org.jspecify.annotations.NullMarked;
