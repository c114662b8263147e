# An id that was created again repeated its `_seq_no`

**Found by** an independent tester (a model).

**How it showed.** An id was deleted, the index rolled over, the tombstone expired and the id was created again. A write with the old `if_seq_no` replaced the new document.

**Cause.** Every partition counted from 0, and `_primary_term` is constant.

**Fix.** An active partition advances its counter to `generation << 34` at its first write or `BeginMove` of version 3. It never advances during a move, where
the jump would count as lag, so a move that spans the upgrade keeps low numbers until it ends. A partition that takes over 17 billion changes
enters the next range.

**Rejected.** A `_primary_term` for each generation fails logged conditional writes. A shift of 40 bits passes 2^53, which JavaScript clients round.

**Cost.** From generation 1 on, the values of `_seq_no` no longer fit 32 bits, which widens the revision column.

**Test.** `WriteApplierTest.laterGenerationStartsItsOwnSequenceNumbersAtTheFirstWriteOfVersion3`, and `GenerationScenarioTest`.
