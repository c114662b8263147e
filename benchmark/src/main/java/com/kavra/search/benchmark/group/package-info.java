/** Lets several load generator processes act as one. */
@NullMarked
package com.kavra.search.benchmark.group;

import org.jspecify.annotations.NullMarked;
