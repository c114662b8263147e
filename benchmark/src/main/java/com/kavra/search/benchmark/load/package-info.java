/** The open-loop load generator, the bulk loader and the rate search. */
@NullMarked
package com.kavra.search.benchmark.load;

import org.jspecify.annotations.NullMarked;
