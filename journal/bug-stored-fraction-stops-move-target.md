# A stored fraction beside a dotted name stops a move's target

**Found by.** An independent tester (a model).

**How it showed.** `{"size": 1.5, "size.unit": {...}}` moved after `size` had become an inferred `long`. Every replica of the target stopped, at every replay.

**Cause.** The parser of stored documents threw when the widening and the new object contradicted each other.

**Fix.** `DocumentParser.parseAccepted` then parses only the mapped members, and if that fails too, omits every field. That also covers a template whose `{name}` repeats a key.
A catch in `MoveApplier` would lose the document, which is removed before the parse.

**Cost.** None.

**Test.** `MoveEquivalencePropertyTest`, with random mappings, scripts and documents, and its case `fractionBesideADottedNameMoves`.
