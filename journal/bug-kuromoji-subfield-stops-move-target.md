# A Kuromoji sub-field stops a move's target

**Found by.** An independent tester (a model).

**How it showed.** A sub-field with `kuromoji` was added while a document of 140,000 characters moved. Every replica of the target stopped, at every replay.

**Cause.** `DocumentPreparer.tryCountTokens` threw its 413 also for a document that cannot be refused.

**Fix.** Such a document is indexed without the Kuromoji fields past the limit. No feature version guards that, since no replica got past the entry, and a stopped shard blocks the finalization.

**Cost.** A search that may match the document by an omitted field gets 503 until the document is shortened or deleted.

**Test.** `MoveEquivalencePropertyTest`, with random mappings, scripts and documents, and its case `onlyTheKuromojiFieldPastTheLimitIsOmitted`.
