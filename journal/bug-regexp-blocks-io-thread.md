# A short search with regular expressions blocked a node

**Found by.** An independent tester (a model).

**Symptom.** One 758-byte `query_string` stopped all requests of a node for over 30 s. A `regexp` of 999 opening parentheses got 500.

**Cause.** Searches of up to 1,024 bytes are compiled on the I/O thread, and one automaton can take a second to build. Lucene's parser recurses into groups.

**Fix.** Building an automaton calls `InlineStep.requireWorker`, which ends an inline compilation. It is repeated on a worker, under the search's deadline, at the cost of one hand-off. A time limit would not do, since one Lucene call cannot be interrupted. Groups may nest 100 levels deep.

**Test.** `SearchPhasesTest.compilesRegularExpressionOnAWorker`, `PartialTermTest.deeplyNestedRegexpIsRefused`.
