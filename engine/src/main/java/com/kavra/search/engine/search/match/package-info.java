/** Sets of one leaf's documents and their Boolean combinations, evaluated a batch at a time. */
@NullMarked
package com.kavra.search.engine.search.match;

import org.jspecify.annotations.NullMarked;
