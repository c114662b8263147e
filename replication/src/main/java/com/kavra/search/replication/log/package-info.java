/** The narrow interface to a consensus library. */
@NullMarked
package com.kavra.search.replication.log;

import org.jspecify.annotations.NullMarked;
