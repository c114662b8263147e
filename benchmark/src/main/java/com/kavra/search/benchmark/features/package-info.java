/** Compares the speed of each feature between running systems. */
@NullMarked
package com.kavra.search.benchmark.features;

import org.jspecify.annotations.NullMarked;
