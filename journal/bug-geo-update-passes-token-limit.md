# A point update passes the token limit, and stops a move's target

**Found by.** An independent tester (a model).

**How it showed.** An update in place replaced one token by six in a document of 299,999. Its move stopped every replica of the target, at every replay.

**Cause.** The update did not count tokens, and the target parsed the document with the limit of a request.

**Fix.** Moves use `DocumentParser.parseAccepted`, which never throws; `docvalue_fields` and inner hits have no token limit either. From feature version 5 on, the update gets 400.
A lenient `parseStored` for all callers is wrong: its refusal is the outcome of some version-4 updates.

**Cost.** A point update of a document over 100 KB reads its source.

**Test.** `MoveEquivalencePropertyTest`, with random mappings, scripts and documents, and its case `pointUpdatePassesTheTokenLimitOnlyBeforeVersion5`.
