# A failed update mapped its fields if a bulk named the index in two ways

**Found by.** An independent tester (a model).

**How it showed.** A bulk updated a missing id through an alias with `{"code": 1}`, and indexed `{"code": "abc"}` through the
index's name. The update got 404, `code` became a `long`, and the valid item got 400.

**Cause.** [Inference over both names](bug-two-names-infer-separately.md) used an update that had not been
[probed](bug-failed-update-maps-fields.md).

**Fix.** Inference waits for that probe. A postponed update needed [another fix](bug-postponed-update-maps-fields.md).

**Cost.** An item with a new field may wait 100 ms for the probe.

**Test.** `WriteValidationScenarioTest.failedUpdateUnderAnotherNameAddsNoField`.
