# A recovery gave up a copy that its plan listed as a survivor

**Found by** an independent tester (a model), as a lead.

**Symptom.** The confirmed plan listed two survivors of a shard. The newer one was unreadable, and the recovery continued from the older one without asking.

**Cause.** A restarted node opens its replicas only after the expulsion. A recovery of the metadata group then plans again, and ran that plan unconfirmed.

**Fix.** A later plan gets 409 if it would delete a copy on a remaining node, unless the confirmed plan showed that copy as unusable. It still expels silent nodes that only the metadata log names; those keep their data.

**Cost.** The operator runs the command once more in that case.

**Test.** `RecoveryOverlapScenarioTest.secondPlanDeletesNoCopyThatWasConfirmedAsASurvivor`.
