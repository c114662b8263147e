/** Tests and measures the encoded points of a column. */
@NullMarked
package com.kavra.search.engine.search.geo;

import org.jspecify.annotations.NullMarked;
