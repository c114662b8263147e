# CSV cells became other values

**Found by** an independent tester (a model).

**How it showed.** `1.250` became 1250 beside one `2,5`; `7` became `7.0` in the keyword `Part No.`; `104,110,116` and `+48 601 234 567` became numbers.

**Cause.** A mapped numeric column ignored cells of the other convention. The importer looked up names with their trailing dots. Only decimal commas were suspected to be lists, and only unspaced telephone numbers were codes.

**Fix.** Both conventions in one column, and comma groups in a column without fractions, stop the import. The mapping is read with the server's own parser. A leading plus sign without a fraction is a code.

**Cost.** An unmapped column of integers such as `1,234,567` needs `--decimal-separator point`.

**Test.** `ImportDamagedFileTest`, and `ImportMappingTest.sendsTheCellsOfAKeywordAsWritten`.
