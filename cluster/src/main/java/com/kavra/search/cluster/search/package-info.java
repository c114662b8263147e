/** Searches, counts and document reads: the coordinator's interface and its environment. */
@NullMarked
package com.kavra.search.cluster.search;

import org.jspecify.annotations.NullMarked;
