/** Budgets and reservations of a node's heap. */
@NullMarked
package com.kavra.search.scheduler.memory;

import org.jspecify.annotations.NullMarked;
