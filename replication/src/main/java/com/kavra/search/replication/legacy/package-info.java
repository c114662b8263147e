/** Migrates the logs that releases up to 0.3.0 wrote with {@code replication.log=ratis}. */
@NullMarked
package com.kavra.search.replication.legacy;

import org.jspecify.annotations.NullMarked;
