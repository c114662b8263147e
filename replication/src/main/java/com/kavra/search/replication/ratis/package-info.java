/** The replicated log on Apache Ratis. No Ratis type appears outside this package. */
@NullMarked
package com.kavra.search.replication.ratis;

import org.jspecify.annotations.NullMarked;
