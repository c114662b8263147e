/** Executors that decide which work runs on which thread. */
@NullMarked
package com.kavra.search.scheduler;

import org.jspecify.annotations.NullMarked;
