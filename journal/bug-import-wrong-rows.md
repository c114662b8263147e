# Seven files gave wrong rows with exit status 0

**Found by** an independent tester (a model).

**How it showed.** Concatenated files with byte order marks, a zip entry with a wrong CRC, a hidden directory, a row with an unquoted decimal comma, a single column, a title with two
values, and an unpaired surrogate.

**Cause.** Each lacked a check: `ZipFile` verifies no CRC, trailing empty cells were dropped before the width was compared, and `String.getBytes` replaces a surrogate.

**Fix.** A later byte order mark is trimmed. Checksums are verified first. A row is rejected if it is wider than both the header and the narrowest row. The header is ambiguous
below two unpadded lines, or if the next line has no number while the header has one or is set apart. The JSON generator writes the bytes.

**Cost.** Without `--id-field`, more files need `--header-line`.

**Test.** `ImportDamagedFileTest`.
