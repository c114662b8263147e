/** Marks the terms of a query in the source text of a hit. */
@NullMarked
package com.kavra.search.engine.search.highlight;

import org.jspecify.annotations.NullMarked;
