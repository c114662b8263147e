/** Preparing and applying writes. */
@NullMarked
package com.kavra.search.engine.storage.write;

import org.jspecify.annotations.NullMarked;
