# The benchmark reported wrong answers after the write buffer was full

**Found by** the project's own records.

**How it showed.** A [backlog scenario](write-path.md#title-storm-and-backlog) stopped at the buffer's limit, and the next two commands
reported wrong answers. Their examples were lost.

**Method.** The sequence was repeated at a smaller size: three nodes of this release with `indexing.buffer_limit_mb=128`, 100,000 listings,
`--scenario backlog-drain --backlog 400000 --seed 28`, and two commands with `--reuse`. A proxy recorded every request and response.

| Generator | Result |
|---|---|
| Before b4425c82 | The scenario and both commands reported wrong answers. The first command had 645 of `final-state` and 97 of `count`. |
| Current | The scenario stopped in the same way and saved no state. Both commands matched the naive model, the first after a new load. |

After the first sequence, a separate script applied the acknowledged writes of the record in `_seq_no` order. Its 100,019 documents equalled a
scroll through each node. All 18 listings that the mismatches named had a create or a delete that had got 429.

**Cause.** The old generator counted a refused repair as stored. The nodes answered correctly.

**Fix.** b4425c82, which release 0.2.0 has.

**Test.** `ExpectedStateTest`.
