# A round of probes mapped stored fields before those of an earlier item

**Found by** a developer (a model), by reading.

**How it showed.** After `dynamic` became true, a bulk item with a `size` of "M" got 400, because a later update had mapped its stored `size` of 42.

**Cause.** That update ran in a round of [probes](bug-failed-update-maps-fields.md), which lacks the earlier items, and added the fields there.

**Fix.** Such an update returns to its bulk, which adds the fields in request order. The
[bound on mapping changes](bug-later-field-refuses-earlier-update.md) applies.

**Cost.** One more round for the later writes of that id.

**Test.** `DynamicUpdateIT.probeRoundDoesNotMapStoredFieldsBeforeThoseOfAnEarlierItem`.
