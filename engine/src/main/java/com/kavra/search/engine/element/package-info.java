/** The postings of nested fields by element, in the files of a segment. */
@NullMarked
package com.kavra.search.engine.element;

import org.jspecify.annotations.NullMarked;
