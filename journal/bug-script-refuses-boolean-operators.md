# Scripts refuse `&`, `|` and `^` on booleans

**Found by.** An independent tester (a model).

**How it showed.** `ctx._source.active ^= true` got 400, as did removing an integer beyond 2^63.

**Cause.** The operators took only numbers, and every value that was read had to fit a `long`.

**Fix.** From feature version 5 on, they take two booleans, and such an integer stays a literal that a script can copy, remove and print. The entry's version selects the rules: without that, a replay applies a refused script and loses the next conditional write.

**Cost.** Needs a finalized cluster.

**Test.** `ScriptedUpdateTest.entryKeepsTheRulesOfItsVersion`; `CrashedLogIT` replays these refusals of 0.4.0.
