/** Rewrites the segment files of earlier releases when a checkpoint or snapshot is loaded. */
@NullMarked
package com.kavra.search.engine.legacy;

import org.jspecify.annotations.NullMarked;
