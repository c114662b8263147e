# The retry of a refused bulk item overwrote a later item of its id

Found by an independent tester (a model).

## Symptom

A replacement got 429, and the price update after it got 200. The client sent the replacement again, which restored the old price.
Flink left 27,665 of 120,000 prices stale on healthy nodes.

## Cause

Each refusal ended only its own items. The later items of the id went on: in the same log entry (full buffer, limits of columns,
tombstones and free heap), in later chunks, as the retried deletes of a full disk, and after a failed confirmation of the map.
An update after a refused creation got 404, which no client retries.

## Fix

- `RefusedWrites` records every 429 and 503 of a request by id. `WriteGroup.continueUnfinished`, which every step passes, gives the
  later items of that id the same error. It compares the names and the indices that they denote.
  A first version took any alias or unknown name for any index, so a refusal in one index refused the same id in another.
- From feature version 5, a shard defers the writes of a batch that follow a 429 of their id. Below it, a batch carries one write of each id.
  Ending the chunk at a repeated id would take far more rounds: about one for each 40 items of 1,000 random ids.
- A 404 or 409 after a refusal becomes that refusal.
- An item that is refused after a later one has applied gets a status that no client retries: the 404 or 409 of its probe, or 409 if its
  name came to denote the later item's index during the request.

Sending the first write of every id before the finalization changed the order of `_seq_no` between ids, which `RollingUpgradeIT` compares with 0.4.0. A slot's writes now end at its first repeated id.

## Cost

Until an upgrade is finalized, a request takes one log round for each repetition of its most frequent id, and gets 429 for those that its
timeout does not reach. Updates in place that follow a refused item of their id are no longer accepted by a full buffer.

## Test

`BulkRetryScenarioTest` resends the refused items of random requests, for seventeen sources of refusals, two versions and two chunk sizes.
Of the 20 cases of the first five sources, 16 failed before; the others were added after the fix. `ConnectorRequestsIT` does the same at the limit of returned sources. Two cases of `BulkOrderScenarioTest` required a 503 before a 200 of the same document, and now require 409.

On three nodes of 512 MB, Flink replaced 30,000 listings with titles of 150 words and then updated their prices. Release 0.4.0 left 9,339 prices
stale, and this one none. Four JavaScript bulk helpers retried 443,436 items, and each of their 24,000 scripts applied once.
Both also left no stale price when the shard's leader was killed meanwhile.

The `BulkIngester` of opensearch-java 3.10 queues each retry behind newer operations, which a server cannot tell from their real order.
With a `backoffPolicy`, about 20 of 32,000 listings missed an update before it hung in its own locks. The manual names that limit.
