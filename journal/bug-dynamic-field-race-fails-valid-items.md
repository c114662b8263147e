# A valid bulk item got another item's 400

**Found by.** An independent tester (a model).

**How it showed.** Two requests raced to map `size`, as a number and as an object. Items of the losing bulk that had
only another new field got the 400 too.

**Cause.** `SchemaResolver` sends the new fields of all items as one change, and failed all of them if the controller
rejected it.

**Fix.** The controller rejects a change only if it was inferred under the current epoch; otherwise the coordinator
validates again, and finds the invalid item itself. After a rejection, the coordinator halves the number of items in a
change until the cause is alone.

**Cost.** A rejected item takes a few more requests to the controller.

**Elsewhere.** On three nodes, only the item that did not fit failed in 30 races for `total_fields.limit`. No field was mapped below a disabled object in 100 races.

**Test.** `WriteValidationScenarioTest`: `validItemSucceedsWhenAnotherLosesTheRaceForAField` and
`onlyTheItemsWhoseFieldsTheControllerRejectsFail`.
