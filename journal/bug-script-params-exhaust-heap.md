# A long string in `params` exhausts the coordinator's heap

**Found by.** An independent tester (a model).

**How it showed.** Two concurrent updates with 33 MB of text in `params` ended a node with a heap of 512 MB.

**Cause.** Scripts were decoded without the reservation and the check of wide strings that documents have.

**Fix.** `DecodedText.readScript` does both for the whole update or job request, which includes `source` and a scripted `upsert`. A 429 refuses a whole bulk, before any write, so no retry overtakes a later item.

**Cost.** A script of megabytes can get 413 or 429 on a small heap.

**Test.** `DecodedTextTest`.
