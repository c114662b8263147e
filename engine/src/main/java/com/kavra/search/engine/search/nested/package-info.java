/** Presents the elements of a nested level as the documents of a leaf. See journal/nested.md. */
@NullMarked
package com.kavra.search.engine.search.nested;

import org.jspecify.annotations.NullMarked;
