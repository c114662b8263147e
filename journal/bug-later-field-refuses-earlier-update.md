# A later bulk item's field refused an earlier update or postponed item

**Found by.** An independent tester (a model).

**How it showed.** Under `false_allow_templates`, a document stored an unmapped `size` of "M". A bulk updated its stock and then indexed a `size` of 42.
The update got 400. After `dynamic` became true, a later item likewise chose the type of a field that an earlier update's document stored.

**Cause.** The [first fix](bug-later-item-refuses-earlier.md) parsed only the request, which lacks an update's stored values, and left out postponed items.

**Fix.** An item's new fields wait for every earlier update and every earlier postponed item of its index. Fields that a shard found in stored
documents do not wait. The wait for updates ends after 16 mapping changes or a quarter of the timeout, since one change for each item would time out valid items.

**Failed attempt.** Ordering the fields of stored documents too made 3,000 updates with 900 such fields take 29 to 31 s instead of 3 s.

Past that bound the old effect remained, until [the bound was replaced](bug-many-mapping-changes-lose-order.md).

**Cost.** On a loaded machine, bulks of 3,000 updates with 900 new fields took 6 to 13 s instead of 1.4 to 4.5 s. One of index actions took 2.3 s before and after.
An item with a new field gets 503 if an earlier update does not end within the timeout.

**Test.** `BulkFieldOrderScenarioTest.fieldWaitsForAnEarlierUpdate` and `fieldDoesNotRefuseAnEarlierPostponedItem`;
`DynamicUpdateIT.laterFieldDoesNotRefuseTheStoredValueOfAnUpdate`.
