# A nested knn filter ignored the fields of other levels

**Symptom.** Inside `nested`, a `knn` with the filter `NOT (brand = a AND parts.color = red)` returned a listing of brand a whose part was red. The status was 200. No release had the bug.

**Cause.** `NeighborFilter` gives each required clause either to the vector's element or to the document. A clause that read both, or a level between them, was evaluated at one level, where the other fields match nothing.

**Fix.** Such a clause gets 400, which names its fields. A conjunction of clauses that each read one level works as before.

**Test.** `VectorSearchIT.nestedVectorsSelectParentsAndShowTheirBestElement`.
