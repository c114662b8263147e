# Sparse and nested columns in files

A wide listing has 15 of 200 numeric attributes and eight variants. Its columns took 610 bytes of heap, against a goal of 200. Of those, the variants' words took 216 and the attributes 120.
The first nested search after a restart copied the words into a column by element, numbered the elements, and converted the postings of each term. Those copies took heap too.

## The design

A flush, merge or export first writes `N.values`, which `StoredColumnsWriter` fills from the columns of its inputs. `ColumnMerger` then leaves those columns empty.

| Data | Where it is |
|---|---|
| A field that fewer than one in eight documents have | The file: the documents, a directory of them, and the values in the fewest bits |
| A number or the text lengths of a nested field | The file, by element, with the bounds of each 64. A reader by document encodes the words again. |
| The first element of each document, and the document of each element | The heap, 5.5 bytes for eight variants: starts, and a bitmap with ranks. It is read when the segment opens. |
| The elements of a term with 256 occurrences and a thousandth of its field's | `N.elements`, converted from the finished postings. A repeated term gets a bitmap in the cache. |
| Arrays of up to eight values on average | The file, with the end of each list |
| The ordinals of a nested keyword of up to 65,536 terms | `N.ordinals`, by element |
| Dense single values, and longer arrays | The heap, as before |
| An update of a stored value | An override, which the next merge folds into its file |

A single value that was updated keeps its override, because the source needs its literal format. Once a quarter of a column has one, the next merge returns it to the heap, where an entry takes 8 bytes and not 28.

A merge holds no snapshot, so the file may get any version of a document that changes meanwhile, or a value clamped to the bounds of the first pass. `ColumnMerger` compares each updated document with the file, and overrides those that differ.
A segment of hard links shares its predecessor's columns, so the mapping has a reference count. A widening copies the column to the heap until the next merge.

## Measurements

The heap is the account `engines/columns` after a load, divided by the listings. It includes the segments' other structures and the field totals, and not the search cache. Each row is one run.

| Change | Listings | Bytes a listing |
|---|---|---|
| Before | | 610 |
| Sparse and nested columns in the file | 100,000; 300,000; 400,000 | 269; 301; 241 |
| Field totals of 16 bytes, shared with snapshots: 2.5 MB for 256 partitions, where they took 7.4 | 200,000 | 231 |
| Short arrays in the file | 200,000 | 199.6 |

Most of the rest is 23 dense columns. G1 rounds an array of 790 KB up to a region, so each takes 5.6 bytes a listing at this size, and 4.4 in a large segment.
The cache took another 248 to 700 bytes when it had room, mostly for [copies of sparse ordinals](stored-ordinals.md). It was not measured again after those shrank.

These runs on an AMD EPYC had the first of those changes:

- With 400,000 listings on a heap of 1 GB, 1,000 variant updates a second raised the CPU of five search shapes at most 1.2 times. No search failed, and the worst p99 of the mix was 45 ms.
- Through a merge of 3M listings, the slowest facet took 27 ms, `collapse` 25 ms and variant filter 23 ms. Their medians were 3 to 6 ms.

## Options

| Option | Result |
|---|---|
| Pack the same values on the heap | Not built. By arithmetic it takes 190 to 230 bytes, and grows with each further attribute. |
| Map the checkpoint's columns file | Not built. It needs its own linking, verification and disk accounting, which a segment's files have. |
| Blocks as records with an index on the heap | Not built. A random read takes two or three cache misses, where a line takes one. |
| Every array in the file | Built, and removed. The column limit no longer bounded what a widening or a value index copies. Leaving all on the heap cost this listing 38 bytes. |
| Elements without block bounds | Built first. A sort by the lowest variant price skips blocks by them, and took 8 ms at 300,000 listings. |
| A second inverted index for each level | Not built. Its merge takes about 120 bytes of heap a listing, and it repeats the postings of every SKU. |

Stored element postings have no positions. At first a phrase took their heap copy for that of its converted term, and failed with an exception. `RepeatedSearchTest` found it before any release.

## Not done

- A facet on a nested keyword of more terms, a pattern and a phrase still build their data after a restart. So do the join of a level inside another, and any level that fewer than one in eight documents have.
- A buffer chunk that a restart flushes for lack of heap gets no file.
