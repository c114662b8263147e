/** Selects the terms of {@code more_like_this} queries. */
@NullMarked
package com.kavra.search.engine.search.similar;

import org.jspecify.annotations.NullMarked;
