# A bulk with many new fields refused valid items, or gave 404 for 400

**How it showed.** Once the order of a bulk's items had taken 16 mapping changes, its remaining fields were added together. One of them could refuse
an earlier item, or the stored document of an earlier update, and a later item could be stored before the field of its value existed. Separately, an
invalid update of a missing document got 404 in a bulk, and 400 alone.

**Cause.** The coordinator did not know what an update's document holds, so every new field waited for every earlier update. That needed a bound,
past which the order was given up. The 404 came from a probe, which ran before the earlier items' fields were known.

**Fix.**

- A bulk with over 16 items that need fields reads the stored documents of its updates once. A field then waits only for an update whose document has
  an unmapped value at its path. A failed read, or over 1,024 characters of unmapped paths, makes every later field wait for that update.
- The order is never given up. When its changes have taken half of the timeout, the waiting items get 429.
- A probe's 404 or 409 is kept aside, and becomes the outcome only if the update is valid under the earlier items' fields.

| Option | Result |
|---|---|
| 429 after 16 changes | Not built: a bulk of 100 updates with one new field each succeeded in 0.3.0, and would need seven requests. |
| A mapping size in each logged write, so that later fields do not apply to it | Not built: it changes the log for a rare case. |
| Read the stored documents | Chosen. No message changes. Those 100 updates take one change instead of 17. |

**Measured.** One node on three shared cores, one run each. A random bulk of 3,000 index, update and delete actions on 1,000 ids with 600 new fields
was compared with the same items sent singly.

| `dynamic` | Statuses that differ, 0.3.0 | Now | Seconds, 0.3.0 | Now |
|---|---|---|---|---|
| `true` | 20 | 0 | 0.6 | 0.4 |
| `true` after `false` | 58 | 0 | 0.6 | 1.3 |
| `false_allow_templates` | 71 | 10 | 1.5 | 1.0 |
| `strict_allow_templates` | 45 | 0 | 1.6 | 1.8 |
| `true`, under three names | 0 | 0 | 3.7 | 3.6 |
| `true` after `false`, under three names | 29 | 21 | 5.3 | 5.8 |

In both rows that still differ, the first difference is an update that succeeds although its *stored* document has a value which an earlier item's field
would refuse. It applied before that item, which has another id. Only writes to one id are promised an order.

After 16 changes, an update that follows an unconditional write to its id is still [not probed](bug-assumed-document-maps-fields.md).

**Test.** In `BulkFieldOrderScenarioTest`: `laterFieldDoesNotRefuseAnIgnoredValueAfterManyMappingChanges`, `independentUpdatesTakeOneMappingChange`,
`invalidUpdateOfAMissingDocumentGets400AfterAFailedUpdate` and `itemsGet429WhenMappingChangesHaveTakenHalfOfTheTimeout`. The last replaces a test that
required at most 17 changes for 100 dependent items, which excludes their order. `DynamicUpdateIT.laterFieldDoesNotRefuseAnUpdateAfterManyMappingChanges`.
