/** Per-document values that are updated in place and read as of a snapshot. */
@NullMarked
package com.kavra.search.engine.column;

import org.jspecify.annotations.NullMarked;
