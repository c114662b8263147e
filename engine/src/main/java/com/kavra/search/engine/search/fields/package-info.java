/** The {@code fields} object of a hit: doc values, values of the source, and script results. */
@NullMarked
package com.kavra.search.engine.search.fields;

import org.jspecify.annotations.NullMarked;
