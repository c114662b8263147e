# Search scripts, random scores and similar documents

## Problem

A score script runs once for each match. The update scripts' interpreter boxes every value and allocates a list for each call,
which is acceptable once for each write, but not a million times for each search.

## Options for evaluation

Only the last was built, so the others have no figures.

| Option | Judgement |
|---|---|
| Bytecode or method handles for each script | Each new script starts cold and takes metaspace. OpenSearch allows 75 compilations in 5 minutes for this reason, which stopped our own comparison until it was lifted. |
| A typed tree of closures | A virtual call for each node and document. Types are not static either: `empty ? 0 : value` is an `int` or a `double`, and a later division differs. |
| Branch-free instructions on 256 documents at a time | No warm-up for a script, and a preemption point between instructions. Chosen. |

`SimdCompiler` executes the script symbolically, with its parameters as constants. A value is a set of variants, one for each type that
it can have, under disjoint masks. An expression of one keyword field is interpreted once for each term. A lane that reaches an error or an
unsupported operation gets NaN, and the interpreter repeats that document. So the interpreter alone defines errors and rare operations.

Sort keys are also computed for documents that are not hits. A failing document therefore gets the lowest key of the page, and
the error is thrown only when its value is read.

## What tests found

- Generated scripts: a keyword expression whose value was never used did not report its error. Assignments now defer such lanes.
- The mutation test of update scripts: allowing any call without a receiver, for `saturation`, let `indexOf('a')` throw an internal
  error, which would have stopped a shard. Only the two global functions are parsed so.
- Comparison with OpenSearch: a name inside a doubly nested query was listed on the root hit. Names now have a level.
  OpenSearch appears to ignore `fields` for a `doc` example; that stays a documented difference.
- Long texts: ICU orders combining characters in quadratic time. A write with 60,000 took 7 to 9 s, and one with 120,000 got 500 after 25 s.
  A run may now have 1,024. A limit on the character filter's buffer was tried and removed: it refused periodic text, and 1M letters took only 0.7 s.

## Other decisions

- `random_score` hashes the id hash that each leaf stores. `_seq_no` would reorder pages on each price update.
- `more_like_this` becomes a `bool` on the coordinator, with exact frequencies from one more round trip. Selecting on each shard, as OpenSearch
  does, would make the hits depend on placement. A delete by query would change its own terms between pages, so it is refused.
- `search_as_you_type` indexes shingles but no edge n-grams, because prefixes are read from the term dictionary.
- ICU and Kuromoji were not compared with OpenSearch, whose plugins were not available. `icu_transform` and `kuromoji_number` are left
  out until their output for one token is bounded.
- The limit on nested objects was checked only on the coordinator, which never sees a script's result. The logged operation now carries it.

## Speed

One node of each with a 3 GB heap, 1M generated listings, one HTTP client, and new words, seeds and parameters in each request. OpenSearch 3.5
was merged to one segment. The figures are the medians in ms of three alternating runs of 0.8 s, after 2 s of warm-up. The machine had a load of
about 60 on 32 cores, so only the ratios mean much.

| Search | OpenSearch | Kavra Search |
|---|---|---|
| random on two words | 12.85, 10.69, 10.85 | 2.39, 2.22, 2.19 |
| random on all listings | 113.76, 99.64, 108.07 | 75.87, 68.96, 83.64 |
| script on two words | 18.64, 14.12, 15.3 | 6.29, 6.05, 6.23 |
| script on all listings | 210.46, 202.73, 189.58 | 103.2, 85.74, 80.09 |
| script keyword | 18.83, 17.3, 17.03 | 5.44, 4.95, 4.83 |
| script sort | 16.45, 14.41, 16.45 | 5.09, 4.09, 4.55 |
| named | 34.48, 24.14, 25.12 | 9.9, 5.32, 6.53 |
| `more_like_this` by id | 23.12, 28.18, 40.1 | 13.14, 13.97, 12.7 |
| `more_like_this` by text | 47.81, 55.23, 43.97 | 10.39, 9.45, 9.13 |
| `search_as_you_type`, from a later run | 5.42, 5.89, 5.56 | 3.87, 4.21, 4.22 |

The two searches of all listings had the lowest ratios of the first run, and a third of the profile was the marking and compaction of batches.
With one unfiltered function applied directly, the random score took 43.7, 41.2 and 40.3 ms beside OpenSearch's 117, 104 and 110, and the
script 43.5, 41.5 and 42.1 beside 181, 156 and 165. The old and new builds were not alternated. `search_as_you_type` was not profiled.
