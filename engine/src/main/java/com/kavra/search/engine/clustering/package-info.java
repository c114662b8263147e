/**
 * Groups documents by the topic of their text, so that a merge can put the matches of a query next
 * to each other. See journal/clustering.md.
 */
@NullMarked
package com.kavra.search.engine.clustering;

import org.jspecify.annotations.NullMarked;
