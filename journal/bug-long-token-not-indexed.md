# A token of over 32,766 bytes was silently not indexed

**Found by.** The project's own records.

**How it showed.** A text field with the `keyword` analyzer took a value of 32,767 bytes with 201, and had no term for it.
So did a keyword that its normalizer lengthened. OpenSearch 3.5 answers 400 to both, and to an update that gives a late
sub-field such a token. It accepts the value in a text field with `index: false`.

**Cause.** `DocumentTokens` dropped the token, and only keyword values were checked, before their normalizer.

**Fix.** In entries of version 3, `TokenLengthChecker` refuses the same writes. Older entries keep their outcomes, since they
were acknowledged. A move cannot refuse a document, so it drops the token as before. A restore analyses nothing.

**Cost.** [Documents of earlier releases](bug-old-document-refuses-updates.md) need an exception. One more
call for each token; not measured.

**Test.** `TokenLengthTest`.
