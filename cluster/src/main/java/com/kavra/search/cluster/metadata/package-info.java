/**
 * The cluster map on one node: its local copy, its distribution, and the metadata group's replica.
 */
@NullMarked
package com.kavra.search.cluster.metadata;

import org.jspecify.annotations.NullMarked;
