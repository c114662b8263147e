# Short requests occupied I/O threads for seconds

**Found by.** A model's audit of the HTTP and transport handlers. A script then sent about 60 kinds of request to two nodes, and read the CPU time of their I/O threads.

**Symptom.** While an I/O thread is busy, the node answers no search, write or heartbeat on its connections.

| Request | I/O thread before, ms | After | Cause |
|---|---|---|---|
| A search of 953 bytes on 300 fields with `pattern_replace` filters | 9,126 | 8 | Only a new regular expression moved a compilation to a worker. |
| A GET of 154 KB under 1,000 `_source` patterns of the mapping | 943 | 18 | Rendering was limited by its bytes alone. |
| 16 suggestions with that analyzer; `_analyze` | 534; 49 | 30; 3 | They analysed on the thread of the last reply. |
| 3,000 index or alias patterns over 2,000 aliases | 1,052 | 22 | Names were resolved on the thread that confirmed the map. |
| A write of 28 KB to a date field with 80 formats | 113 | 5 | Validation was limited by its bytes alone. |
| The creation of an index with 1.5 MB of `_meta` | 356 | 98 | The transport decoded every message on its event loop. |
| A reply of 10,000 explained hits | 88 | 62 | The same |

Each figure is the most of one to four requests, on a shared machine, for the HTTP or the transport threads of both nodes. The latter include about 30 ms for each second that the request
took, for heartbeats and polling.

**Fix.** `InlineStep` has a time limit of 2 ms, which every `CurrentTask.pollPreemption` checks, and it covers rendering too. Suggestions, `_analyze`, index descriptions and long index expressions use a worker.
`ParsingCost` predicts slow validation from the mapping, since a poll inside the document parser, which replicas share, could be taken for a malformed value. `LargeFrameExecutor` decodes
responses over 256 KB and reflective messages over 16 KB. Other requests keep their order, so that the release of a read cannot overtake it.

The cost is a hand-off, and up to 2 ms of repeated work. I/O threads still copy and encrypt the bytes of every message, and do the bounded steps that [the docs](../docs/internals/admission-thresholds.md#io-threads) lists.

**Tests.** `EventLoopWorkTest`, `InlineCompilationTest`, `SearchPhasesTest`, `NettyTransportTest` and `LargeFrameExecutorTest`.
