# S3 repositories

Backups needed a shared mount. The file repository commits, aborts and deletes by renaming a directory, and S3 has no rename.

## Structure

`BlobStore` moves bytes, and `SnapshotCatalog` changes a snapshot's state. Sharing, pins, verification and garbage collection are written once above both.
One catalog for both stores was rejected: the file layout is released, and a 0.3.0 controller is fenced only by its renames.

## The commit

| Option | Verdict |
|---|---|
| One index object for the repository, changed by compare-and-swap | One damaged object would lose every snapshot. |
| A write-once outcome for each snapshot | Needs only `If-None-Match`. But a deleted snapshot needs a tombstone for ever, or a delayed commit revives it, and every listing pages through those. |
| A manifest that starts as a random token, and is replaced with `If-Match` | Chosen. A deletion leaves nothing, since a late commit finds no token. |

The first plan gave each attempt its own token, to fence earlier ones. A deposed controller that begins late would then fence its successor, so attempts share one.
Registration refuses a service that accepts a write whose condition is false.

## The client

The AWS SDK with Apache HttpClient. Parts stream from the checkpoint file, so an upload buffers none on the heap; `CopyMeter` computes the checksum across retried ranges.
Endpoints are node settings, so that a request cannot send signed headers to another host. The SDK's discovery of credentials is not used, because it could not be tested.
Credentials had three ways into a log: a service's error message, the client's debug output, and the audit log's copy of a refused registration. All are closed.

## Failures

The SDK does not retry a listing whose response breaks off: it reports malformed XML. A test found that, and it is now retried.

A commit whose response is lost fails its own retry with 412. The job then finds the finished snapshot, as after a change of controller.

A credentials file that was empty for a moment, as under `command > file`, failed a snapshot or restore at once. The previous credentials now stay in use.

A killed node also leaves multipart uploads, which no object listing shows. The collector aborts those of ended snapshots.

`bin/test --long S3RepositoryTest` and `bin/test --long S3SnapshotIT` cause these against SeaweedFS, through a proxy that fails requests.

## Speed

[The manual](snapshot-speed.md#measured) has the figures, at a load average of 110 on 32 cores. A snapshot to S3 ran at 130 to 186 MB/s, a quarter to a third of the file
repository's speed and over three times the default limit, so it was not profiled. Not measured: HTTPS, a remote service, and many snapshots.
The parts of one file are sent in sequence, and a listing reads each summary in turn, so both will feel a long round trip.
