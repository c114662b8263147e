/** The records, messages and applied state that all parts of a replica share. */
@NullMarked
package com.kavra.search.replication.group.state;

import org.jspecify.annotations.NullMarked;
