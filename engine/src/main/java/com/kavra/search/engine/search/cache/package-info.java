/** Search structures that are derived from a leaf's immutable content, and their bounded cache. */
@NullMarked
package com.kavra.search.engine.search.cache;

import org.jspecify.annotations.NullMarked;
