# A change that got 404 is applied later

- **Found by:** an independent tester (a model). It was a regression of [resending after a takeover](bug-paused-controller-fails-changes.md).
- **Symptom:** The removal of an absent alias met a paused controller, and got 404 from its successor. The alias was then created. When the first controller led again, the delayed attempt removed it.
- **Cause:** The map records applied requests, but no refused ones.
- **Fix:** A refusal after an attempt that timed out becomes a 503, which allows a later effect, and names the refusal.
- **Test:** `ControllerRequestScenarioTest.refusalAfterAnUnansweredAttemptIsNotFinal`.
