# A later item's field made an invalid bulk item valid

**Found by** an independent tester (a model).

**How it showed.** After an item with a new field, one id got `{"x": [1, "M"]}` and then `{"x": "M"}`. Sent singly, the first of these gets 400,
since its first value gives `long`. In a bulk it got 200.

**Cause.** The inference left the error to the next mapping change, but added the later item's `text` field in this one.

**Fix.** The change ends before an item that is invalid both with and without its fields. Only the coordinator changed, so replay is unaffected.

**Cost.** Such an item is parsed once more, and takes one of the [16 ordered changes](bug-later-field-refuses-earlier-update.md).

**Test.** `BulkFieldOrderScenarioTest.laterFieldDoesNotAcceptAnInvalidItemThatFollowsANewField`.
