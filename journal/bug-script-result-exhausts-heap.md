# A script's oversized result ends every replica, at every replay

**Found by.** An independent tester (a model).

**How it showed.** A script that copied a text of 14 MB three times ended three nodes with heaps of 384 MB, and again at each restart.

**Cause.** `ScriptJson.encodeObject` built the whole result, and its size was checked afterwards.

**Fix.** `ScriptJsonWriter` encodes in chunks and keeps none past the size of a document. It counts on, so the work units, the error and the deferred
writes are those of a 0.4.0 replica with a large heap. Throwing early, or a 429 from the local heap, would make replicas differ. A list or map is charged before its text is joined.
From feature version 5 on, the work limit is also bounded by the entry's document memory, at 2 bytes a unit, which bounds every string that a script creates.
In entries of any version, a concatenation that no document can hold stays a `LongConcatenation`, and is not copied.

In an entry of version 4, `replace`, many shorter strings, lists and maps can still take about 2 bytes for each unit of work, up to about 250 MB. A limit would change the entry's outcome,
and lazy strings would cover neither keys nor collections. So an execution that passes a third of the local heap is repeated by `ScriptProcess`, in a JVM of its own, which returns the outcome and the units.

**Cost.** From version 5 on, with heaps under 720 MB, a script that creates many copies of a long string can get 413. Before that version, such a script takes a process start and up to 1.5 GB beside the node, and the replica stops if the process fails.

**Test.** `ScriptExecutionTest`, `ScriptMemoryTest`, `ScriptedUpdateTest.oversizedResultIsRefusedWithItsSize` and `longStringsAreLimitedByTheHeapFromVersion5On`; `CrashedLogIT` replays such entries of 0.4.0.
