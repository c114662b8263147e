/** The write buffer: append-only chunks in memory that are searchable at once. */
@NullMarked
package com.kavra.search.engine.buffer;

import org.jspecify.annotations.NullMarked;
