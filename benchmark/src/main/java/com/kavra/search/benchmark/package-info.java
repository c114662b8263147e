/** The {@code kavra bench} command. See docs/reference/benchmark.md. */
@NullMarked
package com.kavra.search.benchmark;

import org.jspecify.annotations.NullMarked;
