# Failing updates that alternate with other writes of their id give valid bulk items 503

**Found by.** An independent tester (a model).

**How it showed.** A bulk had 3,000 pairs of a delete and an update with an unmapped field, all of one id, and then a
valid index action. After 30 s about 4,200 items had 503, including the index action. Release 0.2.0 answers 6,000 times
404 and one 201 in 1.1 s, so this is a regression. With the field mapped first, the bulk takes 0.7 s. The tester also
reported a variant: index actions that alternate with updates that have a stale `if_seq_no` and an unmapped field.

**Cause.** From reading the code: `UpdateProbes.probeUpdates` stops at an id's first write other than an update after a
[probe](bug-failed-update-maps-fields.md). Each pair therefore takes one round of `SchemaResolver`, which also repeats
the inference for the rest of the chunk. No mapping changes, so `recordPartialChange` never bounds the rounds.
[An earlier fix](bug-repeated-probes-fail-valid-items.md) covers only consecutive updates.

**Fix.** One round sends the probes and the valid writes of an id in request order. A shard defers the writes that follow a successful probe,
and the coordinator takes them back until the update's fields are mapped. A failed probe stops nothing.

**Rejected.** Bounding the rounds, and then adding the remaining fields without probes: a failing update would add its fields.

**Cost.** The log has a new tag for such a probe. The writes after a successful probe are sent twice.

**Test.** `AlternatingProbesScenarioTest`, `WriteBudgetTest.successfulProbeDefersTheLaterWritesOfItsId`.
