/** The renumbering of documents by a flush, a merge or an export. */
@NullMarked
package com.kavra.search.engine.permutation;

import org.jspecify.annotations.NullMarked;
