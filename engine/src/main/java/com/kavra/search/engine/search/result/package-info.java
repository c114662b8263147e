/**
 * What a search produces: shard results, their merging and codecs, and the final response values.
 */
@NullMarked
package com.kavra.search.engine.search.result;

import org.jspecify.annotations.NullMarked;
