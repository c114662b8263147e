/** Finds terms in a leaf's inverted index, and derives phrases, patterns and ordinals from it. */
@NullMarked
package com.kavra.search.engine.search.postings;

import org.jspecify.annotations.NullMarked;
