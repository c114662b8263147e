# The memory budget missed what nobody reserved

**Found by.** The project's own records.

**How it showed.** `FullHeapIT` ended nodes with 256 MB within seconds, although every separate limit held.

**Cause.** A write reserved its body, but exists in about ten copies. The limits together exceeded the heap. The check
of the old generation knew only the full collections of G1 and the serial collector.

**Fix.** `HeapReservation` checks a large write against the measured heap, under any collector, and first starts a
collection if the heap looks full. The check of the old generation also reads the major cycles of ZGC; no test covers
that line. [memory-limits.md](memory-limits.md) lists the limits and what still has none.

**Cost.** On a nearly full heap, collections for large writes take up to a twentieth of the time. A heap over 768 MB is
never collected for a write, and has only the accounted limits. Under 384 MB the largest replicated documents get 413. An
independent tester (a model) found that they first got 429 without end.

**Test.** `HeapReservationTest`, `FullHeapIT`.
