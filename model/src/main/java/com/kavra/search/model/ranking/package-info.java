/** Learning to rank: feature sets, trained models, and their evaluation. */
@NullMarked
package com.kavra.search.model.ranking;

import org.jspecify.annotations.NullMarked;
