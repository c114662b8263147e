# Analyzers kept the buffers of their longest token

**Found by.** An independent tester (a model).

**How it showed.** 14 writes or 163 searches with one long token, each for another analyzer, ended a node with 512 MB.

**Cause.** Lucene keeps a token stream for each analyzer and thread, and its buffers never shrink.

**Fix.** `TokenStreamCache` holds the streams instead, and estimates their size after each text. It drops a large stream
at once, and all streams when they reach 1/64 of the heap. A limit for each stream alone would leave their number
unbounded.

**Cost.** Two map lookups for each text outside the fast path of `standard`.

**Test.** `TokenStreamCacheTest`. The directory that release 0.2.0 left in this state started with the same heap.
