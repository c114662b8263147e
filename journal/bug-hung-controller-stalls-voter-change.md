# A controller with a hung disk stalled a change of the metadata voters

**Found by** the long `LastingFaultTest`, in one case of seed 20006.

**How it showed.** The controller's disk hung while a fourth metadata voter was added. After 6 minutes it still led, and the change had not ended.

**State.** Open, not diagnosed. A leader does not hand over while its change of voters is uncommitted, which may be the cause.

**Test.** `LastingFaultTest.metadataVoterChangeEndsIfTheDiskOfTheControllerHangs` is a long test, and is expected to fail.
