# Postponed bulk items lost their order with new fields

**Found by** a developer (a model), who compared random bulks with the same items sent singly.

**How it showed.** A bulk wrote one id under two names of an index, which postpones the second write to a later chunk. Valid items then got 400:

- Under `strict_allow_templates`, an item with a value that only the field of an earlier item permits.
- Under `false_allow_templates`, a postponed item whose ignored value did not fit the field of a later item.

**Cause.** A strict refusal became final in the current chunk, even behind a postponed write. The search for items that a later field would
refuse left out postponed ones, although the mapping change had the fields of later postponed items.

**Fix.** An item with a strict refusal is postponed like one that needs a field, and the fields of the items after it wait for the next chunk.
The search includes the postponed items after the first new field.

**Cost.** Such a bulk can take a mapping change for each chunk.

**Test.** In `BulkFieldOrderScenarioTest`: `strictModeAcceptsAValueInTheFieldOfAPostponedItem`, the two tests after it, and
`fieldOfAPostponedItemDoesNotRefuseAnEarlierPostponedItem`.

**Open.** 15 of 1,200 random bulks in the simulation still differ from single requests, because the coordinator assumes that an earlier update
adds its fields. In 14, an update that fails either way has 404 for 400 or the reverse
(`invalidUpdateOfAMissingDocumentGets400AfterAFailedUpdate` is expected to fail). In one, an item applied just before the field of an
update of another id, which is a valid order of the two.
