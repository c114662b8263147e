# Points in a column

## Problem

"Within 25 km, nearest first" needs a location that updates in place, whose `_source` still reads back as written.

## Encoding

| Option | Verdict |
|---|---|
| Lucene's 32 bits for each coordinate | Its units are no decimal fraction, so the column cannot reproduce a literal, and no update would be in place. |
| Units of 1e-7 degrees, latitude above longitude | A lookup would read a whole band of latitudes. |
| **Units of 1e-7 degrees, with alternating bits** | Chosen. A region is a few dozen ranges of the existing `ValueIndex`, which already follows updates. |
| A spatial tree in each segment | Not built. It would need its own handling of updates. |

A literal has one of 12 formats, in the 4 bits that numbers have for theirs. Any other literal rewrites the document.
In place, a patch replaces the whole point. A rewrite merges objects, as OpenSearch does, so `lat` and `lon` over a stored GeoJSON point get 400 there.

`FieldType.StorageKind` separates the three uses of `isNumeric`: no postings, a column, and an order.

## Searches

A region tests its bounding box in integers, and only then the distance. A sort by distance takes ever larger circles from the index,
until the threshold lies inside the last one or they have cost half of a scan. Distances come from Lucene's `SloppyMath`, as in OpenSearch.
Its tables are built with `StrictMath`, so every node gets the same values.

Not built: pruning a decay by distance, which now scores every match of its query.

## Speed

One run on a busy machine, with 3M listings clustered in cities. Counts were equal. It preceded the shortcut for points well inside a circle.

| Search, ms | Kavra Search | OpenSearch 3.5 |
|---|---|---|
| A word within a radius, nearest first | 2.35 | 5.72 |
| A word within a radius | 2.53 | 5.51 |
| A word, nearest first | 1.98 | 8.01 |
| A radius, nearest first | 3.98 | 10.06 |
| Decay by distance | 7.7 | 15.0 |
| Facet of rings | 4.9 | 13.6 |

The goal is five times OpenSearch's rate on 20M listings, for the first row. That size has not run.
