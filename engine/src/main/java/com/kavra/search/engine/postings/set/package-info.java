/** Sets of the documents of one leaf, on the heap or in a mapped file, summarized by block. */
@NullMarked
package com.kavra.search.engine.postings.set;

import org.jspecify.annotations.NullMarked;
