/** Scores batches of documents, and bounds the scores of those that were not yet evaluated. */
@NullMarked
package com.kavra.search.engine.search.score;

import org.jspecify.annotations.NullMarked;
