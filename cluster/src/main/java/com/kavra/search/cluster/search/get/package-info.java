/** Reads of documents by id. */
@NullMarked
package com.kavra.search.cluster.search.get;

import org.jspecify.annotations.NullMarked;
