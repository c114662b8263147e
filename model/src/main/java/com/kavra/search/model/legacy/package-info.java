/** Replays the documents of log entries that release 0.1.0 wrote. */
@NullMarked
package com.kavra.search.model.legacy;

import org.jspecify.annotations.NullMarked;
