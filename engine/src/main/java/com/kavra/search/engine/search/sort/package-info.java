/** The order of hits, and the selection of the first ones. */
@NullMarked
package com.kavra.search.engine.search.sort;

import org.jspecify.annotations.NullMarked;
