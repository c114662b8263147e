# A controller with a hung disk stalled a change of the metadata voters

**Found by** the long `LastingFaultTest`, in one case of seed 20006.

**How it showed.** The controller's disk hung while a fourth metadata voter was added. After 6 minutes it still led, and the group had committed
nothing since that addition. A shard's group runs the same code.

**Cause.** The leader's read of old entries for the joiner hung, and `Replicator` sent no entries during a read. The joiner got them from a follower,
so the leader appended the new configuration, but did not send it to the joiner. Only two of four voters stored it. A leader does not hand over
while its configuration is uncommitted.

**Fix.** `Replicator` sends cached entries also during a read. It already discarded the result of a read that is no longer needed.

**Cost.** None expected, and not measured.

**Test.** `HungLogReadTest` scripts these steps. Without the fix it fails with each of its 8 seeds. The original case is
`LastingFaultTest.metadataVoterChangeEndsIfTheDiskOfTheControllerHangs`.
