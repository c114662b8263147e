/** Launches and observes the clusters under test. */
@NullMarked
package com.kavra.search.benchmark.deployment;

import org.jspecify.annotations.NullMarked;
