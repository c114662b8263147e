# A scroll at the clause limit got 400

**Found by.** An independent tester (a model).

**How it showed.** A scroll over two indices with 1,023 clauses failed on its second page. `collapse` with `inner_hits` also got 400 for a query at the limits.

**Cause.** A scroll wraps the query in a `bool` with an `ids` query, and both counted against the limits.

**Fix.** A search that a node derives from a client's has a marker, which clients cannot send. It allows 16 more clauses and 2 more levels.
A later tester met the limits of the body too, so it may also have twice the bytes and tokens, and 8 more JSON levels. A page with long ids
takes several searches.

**Rejected.** Exempting the shape of the scroll's wrapper did not cover `collapse`. At first `SearchShape` kept the lower JSON limits, and its exception ended a scheduler thread.

**Cost.** The first page of a scroll is compiled on each node.

**Test.** `SearchSequenceTest`, `SearchShapeTest`; `ReferenceResponsesIT`: "collapse at the query limits".
