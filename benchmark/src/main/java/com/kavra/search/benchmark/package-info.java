/** The {@code kavra bench} command. See docs/benchmark.md. */
@NullMarked
package com.kavra.search.benchmark;

import org.jspecify.annotations.NullMarked;
