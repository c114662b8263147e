# Shards parsed large documents at the same time

**Found by.** An independent tester (a model).

**How it showed.** A bulk of 1 KB that updated documents of 870,000 values in 16 shards ended the node, again at each
restart.

**Cause.** Each writer read and parsed its document before it took the lock for large documents.

**Fix.** `DocumentMemory` is entered before a source is read, also for late fields and moves. A large document keeps the
lock until the flush that it requires has ended. Smaller ones share an eighth of the heap, weighted by what sub-fields
and `copy_to` can make of them. Documents that are prepared ahead have a limit for the node.

**Cost.** Updates of documents over 256 KiB run one at a time on a node.

**Test.** `LargeDocumentMemoryTest.shardsParseDocumentsWithManyValuesInTurn`. The directory that release 0.2.0 left in
this state started with the same heap and all documents.
