/** Tells an overloaded queue from a burst. */
@NullMarked
package com.kavra.search.scheduler.overload;

import org.jspecify.annotations.NullMarked;
