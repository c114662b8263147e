/** Compiles the search code of a new process and fills its caches before it takes traffic. */
@NullMarked
package com.kavra.search.server.warmup;

import org.jspecify.annotations.NullMarked;
