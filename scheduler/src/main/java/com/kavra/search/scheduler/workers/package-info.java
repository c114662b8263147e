/** The threads and queues of a real node's scheduler. */
@NullMarked
package com.kavra.search.scheduler.workers;

import org.jspecify.annotations.NullMarked;
