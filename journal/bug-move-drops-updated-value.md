# A move reverted part of an update

**Found by** an independent tester (a model).

**How it showed.** During the copy, one update changed `price` and the unmapped `size`. The mapping then became strict. After the move the document had
the new price and version, and the old size.

**Cause.** The target parses the difference between two sources leniently, and updates columns in place if it holds only mapped scalars. A member that
the parser refused was skipped without being recorded.

**Fix.** In entries of version 3, a skipped member rules out the update in place. Older entries keep their effect, because a peer's checkpoint may
hold it. On the same path, a date that its format cannot print threw from `LiteralFormats` on every replica; it is now stored by rewriting.
The same `catch` also [skipped sub-fields and copies](bug-move-drops-copy-to.md).

**Cost.** Such a document is analysed again on the target.

**Test.** `MovedChangeTest`.
