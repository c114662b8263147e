/** What each node knows about outages, also while there is no controller. */
@NullMarked
package com.kavra.search.cluster.health;

import org.jspecify.annotations.NullMarked;
