/**
 * The inverted index of a leaf: the interfaces that searches and merges read it through, and the
 * file format of segments, which is searched in place. See journal/postings-format.md.
 */
@NullMarked
package com.kavra.search.engine.postings;

import org.jspecify.annotations.NullMarked;
