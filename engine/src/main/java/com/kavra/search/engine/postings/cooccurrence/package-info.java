/**
 * For one term, an inverted index of the more frequent terms in its documents. A search for several
 * terms then reads only the documents that have two of them. See journal/cooccurrence-index.md.
 */
@NullMarked
package com.kavra.search.engine.postings.cooccurrence;

import org.jspecify.annotations.NullMarked;
