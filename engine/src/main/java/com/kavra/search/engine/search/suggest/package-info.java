/** Spelling corrections, which a coordinator computes from cluster-wide term frequencies. */
@NullMarked
package com.kavra.search.engine.search.suggest;

import org.jspecify.annotations.NullMarked;
