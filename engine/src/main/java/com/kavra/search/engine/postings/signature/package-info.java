/**
 * Bloom filters of each document's terms, arranged along the postings of a term, so that a search
 * for several terms tests 64 postings at once. See journal/posting-signatures.md.
 */
@NullMarked
package com.kavra.search.engine.postings.signature;

import org.jspecify.annotations.NullMarked;
