/** Reads the ids that have changed in an index since given sequence numbers. */
@NullMarked
package com.kavra.search.cluster.search.changes;

import org.jspecify.annotations.NullMarked;
