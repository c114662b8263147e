/** Runs the steps of a large merge, or of opening a large segment, on several threads. */
@NullMarked
package com.kavra.search.engine.parallel;

import org.jspecify.annotations.NullMarked;
