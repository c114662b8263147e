/** Turns text into terms, with the analyzers of OpenSearch that Kavra Search supports. */
@NullMarked
package com.kavra.search.engine.analysis;

import org.jspecify.annotations.NullMarked;
