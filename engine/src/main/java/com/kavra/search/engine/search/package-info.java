/**
 * Compiles search requests and executes them over a shard's snapshot. {@code
 * docs/internals/shard-search.md} describes the stages.
 */
@NullMarked
package com.kavra.search.engine.search;

import org.jspecify.annotations.NullMarked;
