# Stored ordinals, and element data after a merge

A facet, sort or `collapse` needs a keyword field's values by document. The first search of a segment inverted the postings onto the heap, and the others waited for it:
seconds after each large merge. Each of 600 sparse attributes also took an entry for every document.

## Ordinals

From feature version 6, a segment of 16,384 documents or more has a file of ordinals, which `OrdinalsWriter` inverts from the finished postings.

| Field | Layout, in lines with a checksum each |
|---|---|
| Half of the documents or more have it | An ordinal for each document, in the fewest bits |
| Fewer | A bitmap with a rank in each line, and an ordinal for each member |
| Several values in a document | Also the start of each document's values |
| Under one document in 256, or over four values a document | None. A search inverts it, as before. |

The terms are read from the segment's dictionary. A read verifies a whole line, and a term scans up to 16 records, so the file is slower than the heap.
The fourth search of a field therefore starts a copy if the cache has room, and each later search copies about 100,000 documents. A sparse field is copied only while the cache is under half full.
Its copy had an entry for every document, which made 627 bytes a listing for 600 attributes. It now has a bitmap with ranks, and entries for its members.

| Option | Result |
|---|---|
| Map the ordinals without checksums | Not built. A damaged page would give wrong counts. |
| Only build heap ordinals during the merge | Not built. It leaves the wait after a restart, and the heap of sparse fields. |

## The first search after a restart

One engine opened a segment of 38M listings three times in one JVM, and repeated a search with 2,331 hits. The figures are CPU milliseconds on a busy machine.

| Search | First in a new JVM | First after a later opening | Fortieth |
|---|---|---|---|
| Without a facet | 148 | 3.7 to 6.7 | 0.5 to 1.9 |
| Facets of brand and category | 71 | 1.5 to 3.5 | 3.4 to 8.1 |
| `collapse` by seller | 16 | 1.6 to 1.7 | 0.5 to 1.8 |

The same files are read in both cases, so the first column is the cost of loading and interpreting classes. The fifth `collapse` took 103 to 208 ms, because it allocated the copy.
A background thread now does that, and no search after the first takes over 12 ms.

## Elements

The joins, columns and postings of nested fields were first all on the heap. From feature version 6, most are [in files](stored-columns.md).
A search that builds one of the others leaves a `CacheWarmer` with its leaf. A flush or merge runs those of its inputs on its output before that is published, if the value is still cached and the cache has room for both.
