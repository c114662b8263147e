/** The indexes that searches build for the terms of a large segment, and keep in the cache. */
@NullMarked
package com.kavra.search.engine.search.terms;

import org.jspecify.annotations.NullMarked;
