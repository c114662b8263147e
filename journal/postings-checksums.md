# Checksums for postings

## Problem

Postings and term dictionaries are searched in place, in mapped files. Their one CRC-32 was verified when a segment opened, and about once in 17 minutes after that. With bytes inverted in the files of a running node, 1.5% of the answers had wrong totals for 104 s. A mapping also shows whatever the disk returns when an evicted page is read again.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Verify again when the file's time changes | A system call for each file and search | Not built. A write that restores the time, or a bad disk, goes unseen. |
| Verify again after a page fault | A system call for each time slice | Not built. A thread reads without a fault what another thread's fault mapped, and a page that another process read in causes no major fault. |
| Search a verified private copy (first fix) | No CPU, but 403 bytes a listing of memory that the kernel cannot reclaim: 17 GB for a full shard | Removed in 69d8219. |
| Copy and verify pages on first use | A fault for each new page, no huge pages, and an eviction policy of our own | Not built. |
| A table of checksums beside the old format | A second cache miss for each probe | Not built. |
| A checksum inside each cache line, verified at each read | 6% of the lines' bytes, and the CPU below | Chosen (69d8219). |

## The format

A file has two kinds of unit. A line is 64 aligned bytes, of which the last four are its checksum, so the check needs no further miss. A record has any length, and holds what is always read whole. A read copies the unit to the heap and verifies the copy.

The checksum starts from a random seed of the file and the unit's offset, so a zeroed sector and a sector from elsewhere fail too. It is a multiply and a rotation for each word, because CRC-32C is only available as a call on an array or a buffer.

One structure has no checksum: the directory that maps documents to containers. A container states the range that it covers, so a damaged entry leads to a container that refuses the document.

## Cost

A hot line took 14 ns to copy and verify with a bounds check for each word, and 10 ns from a slice of constant length. One bulk copy was as fast in whole searches (193 against 195 µs, and 590 against 586 under C1 alone), and was kept because it is shorter. In a profile of 8M listings, the checksum's own instructions had 3% of query CPU. Copying and verifying together had 14%, which includes the cache misses of sequential reads, so the true cost lies between the two. Scanning a whole dictionary for a wildcard took 20% longer.

`SegmentPostingsTest` damages 1,000 random bytes, one at a time, and reads everything after each. Every read fails or is right.
