# One document that no replica could index made every search of its field fail

**Found by.** The project's own records.

**How it showed.** A document from a log of 0.1.0, or one that gained a sub-field during a move, exceeded a limit. Every search
of that field got 503, even one whose filter excluded the document.

**Cause.** A replica [records the omitted field](write-budget.md#a-document-that-does-not-fit), and refused every read of it.

**Fix.** `IncompleteDocuments` tests each such document against the query's required and excluding clauses on complete fields.
If none can match, and no aggregation reads documents outside the query, the search ignores the omission. It then uses separate
cache scopes: a cached list of postings would otherwise let a later search skip the check.

**What remains.** A search that the document may match, or that needs exact statistics of the field, still gets 503. Its answer
depends on tokens that no replica has, and that do not exist if the analyzer refused the value. Omitting the document
would be a wrong answer.

**Cost.** While such a document exists, the shard's searches may cache each value twice.

**Test.** `OmittedFieldsTest`. Its `documentWithAnOmittedFieldIsFound` is expected to fail.
