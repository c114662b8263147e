# Highlighting a long text timed out

- **Found by:** an independent tester (a model). Release 0.4.0 has it too.
- **Symptom:** Ten hits of 100 KB of prose took 4 s, or got 429 after 25 s if a tenth of the words matched.
- **Cause:** `Fragmenter` asked the JDK's sentence iterator for the boundaries around each match. Each call scans from the start of the text.
- **Fix:** `TextBoundaries` finds them in one forward scan.
- **Cost:** One bit for each character, for sentences and for words.
- **Test:** `LongTextHighlightTest`, which timed out without the fix. `TextBoundariesTest` compares the boundaries with the iterator's.
