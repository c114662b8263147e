/** The shard engine, which connects the parts in the subpackages. */
@NullMarked
package com.kavra.search.engine.storage;

import org.jspecify.annotations.NullMarked;
