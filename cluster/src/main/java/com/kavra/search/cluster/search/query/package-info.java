/** The query and fetch phases of a search. */
@NullMarked
package com.kavra.search.cluster.search.query;

import org.jspecify.annotations.NullMarked;
