/**
 * Seeded marketplace listings, searches and updates. Depends only on the JDK.
 *
 * <p>A listing is a pure function of the seed and its number, so any response can be checked
 * without storing the corpus.
 */
@NullMarked
package com.kavra.search.benchmark.workload;

import org.jspecify.annotations.NullMarked;
