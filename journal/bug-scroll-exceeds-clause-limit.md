# A scroll at the clause limit got 400

**Found by.** An independent tester (a model).

**How it showed.** A scroll over two indices with 1,023 clauses failed on its second page.

**Cause.** A scroll wraps the query in a `bool` with an `ids` query, and both counted against the limits.

**Fix.** `QueryParser` exempts that wrapper from the limits of clauses and depth.

**Cost.** A client's own query of that shape gets the same allowance.

**Test.** `SearchSequenceTest.scrollAcceptsAQueryAtTheLimitsOfClausesAndDepth`.
