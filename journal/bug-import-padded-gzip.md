# The importer refused a gzip file with zero padding

**Found by** an independent tester (a model).

**How it showed.** A file that was padded to a block size failed with "Garbage after a valid .gz stream", although gzip and release 0.2.0 read it. No release had this bug.

**Cause.** Commons Compress, which replaced the JDK's decoder so that a damaged member is an error, takes any byte after a member for the next header.

**Fix.** Its callback at the end of a member skips zeros that reach the end of the file. Data after zeros is still an error.

**Cost.** As in gzip, whole members that were overwritten with zeros at the end of a file look like padding.

**Test.** `ImportDamagedFileTest.acceptsZerosOnlyAtTheEndOfAGzipFile`.
