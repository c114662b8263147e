/** Answer checks: during a run, and afterwards against a naive model. */
@NullMarked
package com.kavra.search.benchmark.check;

import org.jspecify.annotations.NullMarked;
