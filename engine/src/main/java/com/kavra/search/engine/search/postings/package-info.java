/** Decodes a leaf's inverted index into primitive arrays: terms, phrases, patterns and ordinals. */
@NullMarked
package com.kavra.search.engine.search.postings;

import org.jspecify.annotations.NullMarked;
