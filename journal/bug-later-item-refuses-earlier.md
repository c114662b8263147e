# A later bulk item's field made an earlier item fail

**Found by.** An independent tester (a model).

**How it showed.** Under `false_allow_templates` with a template for integers, a bulk indexed a `size` of "M" and then one of 42.
The first item got 400. OpenSearch accepts both.

**Cause.** The second item's field reached the shard before the first item, which needed no field.

**Fix.** Under that mode, a change of the mapping ends before the fields that would refuse an earlier unfinished item. They
follow once it has ended. Updates and postponed items needed [another fix](bug-later-field-refuses-earlier-update.md).

**Cost.** Such a bulk takes more than one change, and under that mode each change parses the earlier items once more.

**Test.** `WriteValidationScenarioTest.fieldOfALaterItemDoesNotRefuseAnUnmappedValueOfAnEarlierOne`.
