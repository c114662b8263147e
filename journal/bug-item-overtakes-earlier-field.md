# A bulk item overtook the field that an earlier item added

**Found by** a developer (a model), who compared bulks with the same items sent singly.

**How it showed.** Under `false_allow_templates`, one item mapped `size` as `long`. A later item with another id and a `size` of "M"
got 201 instead of 400, and its value was not indexed.

**Cause.** No template matches that value, so the item needed no field, and was sent before the mapping changed.

**Fix.** Only in an index with that mode or [the strict one](bug-strict-templates-refuse-later-item.md),
the coordinator extends a copy of the mapping in request order. A valid item waits if the fields
of earlier items would refuse it or index more of its values. Other items do not wait, so a stalled field does not delay them. The items
after a postponed one that needs a field are postponed too.

**Limits.** The coordinator does not see stored values. An update of another id can still apply just before a field that would refuse its
stored value, which is a valid order of the two. Holding back every update would let a stalled field delay them.

**Cost.** In such an index, each round parses the valid items after a new field twice more.

**Test.** `BulkFieldOrderScenarioTest.fieldRefusesAnUnmappedValueOfALaterItem` and the three tests after it.
