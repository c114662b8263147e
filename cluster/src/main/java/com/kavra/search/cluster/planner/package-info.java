/**
 * Placement decisions, as pure functions of the cluster map and the reported sizes. See
 * journal/placement.md.
 */
@NullMarked
package com.kavra.search.cluster.planner;

import org.jspecify.annotations.NullMarked;
