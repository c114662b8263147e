# A machine that is rolled back with its memory votes

**Found by** the project's own records. Open, and no fix is possible.

**Symptom.** C is down while A and B acknowledge writes. A stops, and B's virtual machine is restored, with its memory, to before them. B and C serve without the writes.

**Proof.** Take a second history, in which A fails for good at the moment of the snapshot, and B's machine is only suspended from then until the moment of the restore. B's disk, memory, processes and clocks, C's state, and all messages between them are the same in both histories. The second has one failed node and one pause, which a shard must survive without an operator. So B and C serve in the second history, and therefore in the first.

| Option | Why it does not help |
|---|---|
| The boot id, or a gap between the wall clock and the time since boot | The snapshot has the boot id, and the suspended machine has the same gap. |
| [The rule for unproven disks](bug-last-second-rollback-loses-writes.md) after every restart of a process | A snapshot of a running process needs no restart. The rule also left 21 of 100 simulated runs unsettled. |
| That rule after every gap in time | One pause beside one failed node would need an operator. |
| A counter outside the snapshot, such as a hypervisor's generation id | It breaks the premise, but Kavra requires no such device, and cannot test one. |

**What remains.** Any running peer that remembers the newer disk exposes the rollback. When A returns, a replica with entries that its shard has lost stops or is quarantined, and keeps its files. To restore such a snapshot safely, reboot the machine before its node rejoins.

**Test.** `RollbackScenarioTest.rolledBackMachineDoesNotVote` is expected to fail.
