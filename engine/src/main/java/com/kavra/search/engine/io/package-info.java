/** File headers and memory prefetching, which every stored structure uses. */
@NullMarked
package com.kavra.search.engine.io;

import org.jspecify.annotations.NullMarked;
