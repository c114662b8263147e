# One long word blocked a shard in Snowball stemmers and normalizations

**Found by.** An independent tester (a model).

**How it showed.** Under a `keyword` or `pattern` tokenizer, a word of 6 MB, such as `ß` repeated for the `german` stemmer,
got 500. So did the next small write, after 30 s.

**Cause.** Read in the code: these filters shift their buffer for each character. The [first
limit](bug-stemmer-stack-overflow.md) covered neither kind, and marked tokens as keywords, which normalizations ignore.

**Fix.** `StemmerInputLimit` hides a token of over 64K characters from stemmers, normalizations, `scandinavian_folding`,
`cjk_width`, `decimal_digit` and Turkish lowercasing, and restores it afterwards.

**Cost.** Two more filters around each of them; not measured.

**Test.** `StemmerInputLimitTest.tokenThatIsTooLongToIndexIsNotStemmed`.
