/** The scenario that grows and shrinks a cluster under load. */
@NullMarked
package com.kavra.search.benchmark.scaling;

import org.jspecify.annotations.NullMarked;
