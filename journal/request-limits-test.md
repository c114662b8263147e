# Testing every request at its limits

## Problem

Accounts and polls are opt-in, so each new type could forget them. `MultipliedLimitsIT` notices only a node that exits, for the types that its generators know.

## Design

`RequestLimitsIT` runs one node with 256 MB under a Java agent.

| Question | Answer |
|---|---|
| Which types exist? | The routes that the node registers, the classes of `SortKey`, and each name in the parsers' string constants that the node does not call unknown. The two suggesters and the score functions are listed by hand. Each needs a successful request and a valid one at the limits, except four routes that need several nodes. |
| What does a request retain? | The live heap after a full collection, whenever the old generation passes the bound: three times the growth of the accounts, and 16 MB. |
| What is work? | An iteration of a loop or a call of a lambda, in the product, Lucene's analysis, Jackson, RE2/J and ICU. Loops within the JDK are not counted. |
| How long may a step be? | 30 million units between polls on a search worker, and in one task of an event loop, the control thread or the write coordinator. |
| Does work end? | A long read loses its client, and is repeated with a timeout. At most 300 million units may follow, during which the workers are slowed so that the cancellation can arrive, and the accounts of requests must return to zero. |

The default run has two contexts for each type, and sends six copies at once of a fifth of the requests that reserve 4 MB. The long run has all contexts and copies.
Allocated bytes were no measure of work, because scoring allocates nothing. CPU time would make the test depend on the machine.

## What it found

| Request | Violation | Fix |
|---|---|---|
| `more_like_this` of a long document | Up to 55 MB retained, with 11 MB reserved | `TextAnalyzer` reserves every list of tokens, for all of its callers. |
| A long text through 100 `shingle` filters | 35 MB retained, with 4 MB reserved | `ExpansionMeter` reserves the longest token of each stage. |
| Nested `bool` or `function_score`, and 1,000 scored clauses | One batch of documents without a poll | Each scorer and union polls for each clause. |
| A component template, and an index from one | [Long steps and unreserved buffers](bug-templates-block-control-thread.md) | |

A poll in `Scratch`, which every batch uses, would be one place. But shared indexes are built with it under a lock, and must not fail halfway.

## Other nodes

Two peers of 1 GB join, and the metered node only coordinates. A default test fetches up to 200 MB of sources through it, which [ended it](bug-all-accounts-exhaust-heap.md).
A long test sends it the generated searches, and `RetainedHeapIT` runs its cycles in such a cluster too.

## What a node retains

`RetainedHeapIT` creates indices, changes their synonyms, opens a point in time, runs a task and deletes them. After 1,000 such cycles the live heap was
40.4 MB, and after 3,000 it was 42.1 MB. With strong keys in the cache of analyzers, its 20 larger cycles leave 24 MB, and it fails.

## Without earlier fixes

| Removed fix | The default run reports |
|---|---|
| [Nested `min_score`](bug-nested-min-score-exhausts-heap.md) | The search still runs three minutes after its client has left. |
| [`percentiles`](bug-percentiles-exhaust-heap.md) | The heap grew by 35 MB, and the accounts by 4 MB. |
| [Named filters in `_analyze`](bug-analyze-rebuilds-named-filters.md) | The heap grew by 20 MB, and the accounts by less than 1 MB. |
