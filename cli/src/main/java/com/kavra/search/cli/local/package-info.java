/** Clusters of node processes on one machine. */
@NullMarked
package com.kavra.search.cli.local;

import org.jspecify.annotations.NullMarked;
