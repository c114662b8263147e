/** The write coordinator: validation, routing, batching and retries. */
@NullMarked
package com.kavra.search.cluster.write;

import org.jspecify.annotations.NullMarked;
