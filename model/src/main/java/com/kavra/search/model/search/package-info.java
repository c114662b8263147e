/** Search requests (sorts, aggregations, highlighting, source filters) and their JSON parsers. */
@NullMarked
package com.kavra.search.model.search;

import org.jspecify.annotations.NullMarked;
