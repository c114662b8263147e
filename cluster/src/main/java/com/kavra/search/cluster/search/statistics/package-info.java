/** Cluster-wide term statistics in versions that all coordinators share (I7). */
@NullMarked
package com.kavra.search.cluster.search.statistics;

import org.jspecify.annotations.NullMarked;
