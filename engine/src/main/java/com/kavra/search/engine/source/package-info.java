/** The stored form of a document's JSON: compression, and splicing in updated values. */
@NullMarked
package com.kavra.search.engine.source;

import org.jspecify.annotations.NullMarked;
