/** Times one shard engine in this process, without HTTP, replication or scheduling. */
@NullMarked
package com.kavra.search.benchmark.engine;

import org.jspecify.annotations.NullMarked;
