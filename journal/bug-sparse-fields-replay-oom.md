# A small bulk with sparse fields exhausted the heap

**Found by.** An independent tester (a model).

**How it showed.** After 100,000 small documents, 48 with 960 different numeric fields ended every node, again at each
restart.

**Cause.** A field has an entry for every document of its chunk, and the chunk was measured only every 16 documents.

**Fix.** `LeafSet` computes what each field of a document adds before it is allocated, and freezes the chunk first if
that overfills it. That covers keyword and text fields, whose arrays grow on helper threads. `ColumnMerger` could also
expand the columns of a small input eight times; past a quarter of its inputs it now keeps them sparse.

**Cost.** A loop over the fields of each new document.

**Test.** `EngineMemoryTest`. The directory that release 0.2.0 left in this state started with the same heap and all
documents.
