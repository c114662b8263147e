package com.kavra.search.engine.search.score;

import com.kavra.search.engine.postings.Bm25;

/**
 * What scoring needs from the cluster-wide statistics for one term or phrase.
 *
 * @param weight the boost times the inverse document frequency
 */
public record TermWeight(float weight, Bm25 bm25) {}
