/** The coordinator's side of a read: replica selection, exact cover (I6) and hedging. */
@NullMarked
package com.kavra.search.cluster.search.fanout;

import org.jspecify.annotations.NullMarked;
