# A later bulk item's field made a refused item valid

**Found by** an independent tester (a model).

**How it showed.** Two creations of one id, with a `size` of `[38, "M"]` and then "M", got 201 and 409 instead of 400 and 201.
Under `false_allow_templates`, an item that was postponed behind an invalid one got 400 from a later field.

**Cause.** The second item's field was added before the first one's refusal was confirmed, and the new mapping cleared the refusal.

**Fix.** New fields wait until the refusals of the chunk's writes to that index are final. That excludes a postponed write, which ends only in a later chunk.

**Cost.** At most one more validation round for each mapping change.

**Test.** `BulkFieldOrderScenarioTest.laterFieldDoesNotValidateARefusedItem` and `fieldDoesNotRefuseAnItemThatIsPostponedBehindAnInvalidOne`.
