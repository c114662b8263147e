# Updates of a missing id gave valid bulk items 503

**Found by.** An independent tester (a model).

**How it showed.** A bulk updated one missing id 6,000 times with an unmapped field, and reached its timeout.

**Cause.** [Probes](bug-failed-update-maps-fields.md) took one log round for each update of an id. No release had this
bug.

**Fix.** Consecutive updates of an id are probed together, and share a probe if their conditions are equal.

**Cost.** None.

**Test.** `WriteValidationScenarioTest.updatesOfOneMissingIdShareAProbe`.
