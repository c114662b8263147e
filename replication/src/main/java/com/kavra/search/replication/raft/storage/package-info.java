/** The Raft log's entries and vote, in memory and on disk. */
@NullMarked
package com.kavra.search.replication.raft.storage;

import org.jspecify.annotations.NullMarked;
