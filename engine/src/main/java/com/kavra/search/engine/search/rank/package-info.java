/** Finds the competitive documents of one leaf while evaluating as few others as possible. */
@NullMarked
package com.kavra.search.engine.search.rank;

import org.jspecify.annotations.NullMarked;
