/** Cluster-wide term statistics that are equal on all coordinators (I7). */
@NullMarked
package com.kavra.search.cluster.search.statistics;

import org.jspecify.annotations.NullMarked;
