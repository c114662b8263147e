/** Stores feature sets and ranking models on every node. */
@NullMarked
package com.kavra.search.cluster.ranking;

import org.jspecify.annotations.NullMarked;
