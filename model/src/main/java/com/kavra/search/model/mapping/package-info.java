/** Field types, mappings and index settings. */
@NullMarked
package com.kavra.search.model.mapping;

import org.jspecify.annotations.NullMarked;
