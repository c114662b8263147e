# A damaged gzip member ended the input silently

**Found by** an independent tester (a model).

**How it showed.** A concatenated gzip stream with a truncated second header imported half of its rows with exit status 0, and `_bulk` answered 200.

**Cause.** The JDK's `GZIPInputStream` treats an invalid later header as the end of the stream.

**Fix.** The importer and the server use Commons Compress, which fails on it. The importer verifies a whole input before it stores a row.

**Cost.** A new dependency, and one more read of each input. Bytes after the last member are an error.

**Test.** `ImportDamagedFileTest.refusesAGzipFileWhoseSecondMemberIsTruncated`, and `HttpServerTest.gzipBodyWithATruncatedSecondMemberIsRefused`.
