package com.kavra.search.engine.search.postings;

import java.util.List;

/** One position of a phrase, and the terms that may occupy it. */
public record PhraseSlot(int position, List<String> terms) {}
