/** Searches, counts and document reads: the coordinator's interface and its wiring. */
@NullMarked
package com.kavra.search.cluster.search;

import org.jspecify.annotations.NullMarked;
