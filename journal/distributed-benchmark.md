# A load generator for two billion listings

## Problem

The generator keeps 48 bytes of expected state for each listing, in one `int[]`. Two billion listings need 96 GB, and eleven
times the longest array. One process also cannot generate the load: a short listing costs it about 16 µs of CPU on the test
machines, response included.

## Options

| Option | Verdict |
|---|---|
| Independent commands on disjoint indices | Tests many small indices, not one large one. |
| Independent commands on disjoint ids, with reports merged from files | No common start, no rate search, and no naive model: a count or a ranking needs every share. |
| A controller that sends work to agents | Every step of the benchmark needs a message type and a handler, so the control flow exists twice. |
| Every process runs the same code, and they exchange values at fixed points | **Chosen.** One operation, `gatherValues`, gives barriers, broadcasts and merges. A single process is a group of one, so there is one code path. |

Only the last was built.

## Details that matter

- Percentiles cannot be averaged, so the processes exchange whole histograms for each window.
- "New" texts would repeat between processes, which would flatter the ranking cache. A text's hash now assigns it to one process.
- The rate search has a time limit. With a clock each, one process could start a step that the others skip, and all would wait
  for ever. They read the leader's clock.
- The naive model needs the same responses in every process. The leader fetches them, each process scans its share, and the
  tallies (counts, document frequencies, best sort keys, better hits, facets) add up.
- The state file stored every row through gzip. It now stores only the rows that were written.

## Noisier data

Clustering listings by text looks better on clean data than on real data: the generator was itself a mixture of 200 topics
with no overlap. Real product titles have 3 to 31 words (1st to 99th percentile) where it had 7 to 15, and 4.2% of their postings
repeat a word where it had 0.8%. It now matches both, and adds off-topic words and wrong categories.
The first guess for the repeat probability, 0.042, gave 3.4%, because the brand and the noun overwrite some repeats.
