# A segment could outgrow the space for its rewrite

**Found by.** The project's own records.

**How it showed.** Its dead documents then stayed on the disk, and their columns on the heap.

**Cause.** Merges link source files, but a rewrite copied all of them into one.

**Fix.** A segment writes its sources to about 32 files. If a full rewrite does not fit, it copies as many wasteful
files as do, links the others, and repeats while over 30% is dead. The stored format is the same.

**Cost.** Each step writes the inverted index again, which must fit. A single large source file of an earlier release is
freed only when its live records fit.

**Test.** `ScarceDiskMergeTest`.
