/** The query tree and its JSON parser. Nothing here depends on a mapping. */
@NullMarked
package com.kavra.search.model.query;

import org.jspecify.annotations.NullMarked;
