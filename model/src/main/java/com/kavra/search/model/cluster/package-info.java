/** The cluster map: an immutable, versioned description of nodes, indices, shards and moves. */
@NullMarked
package com.kavra.search.model.cluster;

import org.jspecify.annotations.NullMarked;
