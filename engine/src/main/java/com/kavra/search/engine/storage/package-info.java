/** The shard engine: applying writes, snapshots, background indexing and checkpoints. */
@NullMarked
package com.kavra.search.engine.storage;

import org.jspecify.annotations.NullMarked;
