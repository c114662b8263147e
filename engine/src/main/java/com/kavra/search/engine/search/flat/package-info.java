/**
 * The flat executor, for keyword searches with filters. Indexes propose candidates, and the forward
 * index, the columns and the live documents decide. See journal/flat-executor.md.
 */
@NullMarked
package com.kavra.search.engine.search.flat;

import org.jspecify.annotations.NullMarked;
