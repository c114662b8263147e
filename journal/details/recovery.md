# Cases of a recovery from a lost majority

As of release 0.4.0. [The manual](../../docs/README.md) has the summary.

| Case | Outcome |
|---|---|
| Several copies are left | The newest log wins, also that of a search replica or a joiner. Each partition goes to the shard with its newest copy, and the map adopts the shards' mapping and generations. |
| No intact metadata voter is left | The newest cluster map of any node is used. |
| A voter's checkpoint is damaged, and no peer can replace it | After about 15 s, that voter counts as lost. |
| A creation or restore is unfinished | The index is dropped, unless it has had writes or is complete. |
| The survivor lacks files of a move or restore | Another copy or the move's source supplies them. Otherwise those documents are lost, and with them the later creates, updates and conditional writes whose outcome depended on them. Other later writes are kept. |
| Only an unreadable copy may have those files | The shard stays closed. Run the command again once it is readable, or stop its node first to give them up. |
| A later generation of a lost shard's slots is unreadable | That shard stays closed too, so that no id is stored twice. Continue as above. |
| A shard stays closed, and the metadata group was ever recovered | Its index refuses changes of its mapping, settings and aliases until the shard is reopened or its nodes are expelled. |
| No intact copy of a shard is left | Without partitions, it is removed. Otherwise it stays closed: restore the index from a snapshot, or run the command again once its files are readable. |
| The survivor of an interrupted recovery becomes unreadable | The plan names the omitted copies. To use them, stop its node and run the command twice. |
| A document reappears, and exists in a later generation | Only the later one is kept. |
| A client holds the `_seq_no` of a lost write | Its conditional write gets 409: a recovery skips at least 2^30 numbers. |
| A task uses an index with a lost shard, or the metadata group is lost | It is cancelled. A pending alias swap takes effect if its destination is intact, and otherwise [keeps its source](../bug-recorded-swap-deletes-source.md). |
| A listed survivor turns out to be unusable | The command gets 409, and the next plan shows it. |
| A revived document has an integer beyond 2^53 in a field that has since become a `double` | Searches of that field that may match it get 503, which names it, until it is replaced or deleted. |
| An expelled node returns | It joins as a new node. Its old data stays in `quarantine/` until you delete it. |
| An expelled majority runs where it reaches no member | It serves its old data until it reaches one, and the writes that it accepts remain only in `quarantine/`. |
