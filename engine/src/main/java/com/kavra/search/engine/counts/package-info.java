/**
 * The exact live counts of searched terms, which the writer keeps current. See
 * journal/live-counts.md.
 */
@NullMarked
package com.kavra.search.engine.counts;

import org.jspecify.annotations.NullMarked;
