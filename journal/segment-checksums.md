# Checksums for ids and sources

## Problem

Bytes were inverted in the files of a running node. For 104 s, until the background pass reached the segment,
0.7% of its answers were invalid JSON. A damaged id table is worse, because an update of an existing
document then fails or creates a second one, on one replica only.

## Options

| Option | Why not |
|---|---|
| `fstat` of each file after each read, and a new verification when it changed | Dozens of system calls a search. A disk that returns other bytes after an eviction changes no timestamp. |
| Checksums of fixed blocks in a side table | A second cache miss for every random read, and a block of work for 8 bytes. |
| A checksum beside each item (chosen) | It costs space: 9 bytes a listing, after lengths shrank to 16 bits. |

- A **row** has a CRC-32C of its bytes and its number. It holds the CRC-32C of its **source record**, so source files
  of the old format stay as they are, and a record from the wrong offset fails too.
- An **id hash**, a pair of **id table** slots and a deletion time each have 32 bits of a hash of the value and its
  index. That takes two multiplications. 16 bits would have missed one damage in 65,536.
- **Partitions** moved to the heap, at 1 to 8 bits a document. Moves scan them, and a CRC for each would have been too slow.
- Each read verifies the copy that it uses, so no byte can change between the check and the use.

Merges used to verify their whole inputs first. That left damage during the merge undetected, and read
every source file even when it was only linked. They now rely on the same checks as searches.

## Old segments

A second reader for the old format would have needed its own way to detect damage. The `documents` file is
converted when the segment opens instead, between two verifications of the whole files. The engine has one reader.

## Tests

`DamagedDocumentsTest` inverts every byte of both files in turn, and requires the same answers or the exception.
`DamagedSegmentIT` damages running nodes. Its first version timed out without any fault in the engine: it found the
source file while the flush had written nothing to it, and so inverted no byte.
