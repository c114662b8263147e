# Sloppy phrases delay simple searches, and got some refused

Found in the project's own [measurements](admission.md#three-runs-of-one-build).

## Symptom

Beside 150 clients with phrases of 20 terms over 800 texts of 2,000 tokens, simple searches had a p99 of up to 174 ms, and about 1 in 1,000 got 429.
A throwaway build that logged each time slice showed two causes.

## The refusals: fixed

A first slice is usually charged its elapsed time, since reading the CPU time is a system call. A search of 0.2 ms whose worker was preempted was thus charged 2 ms, and became an outlier of its shape.
The phrases kept the queue of outliers late, so it got 429. All 9 logged refusals were of outliers, and 7 of those had been charged elapsed time.

Now only measured CPU time makes a task an outlier. On a busy host, 13 of 12,600 simple searches got 429 before, and none of 29,400 after.

**Cost.** A real outlier can run for one more slice of 2 ms before it leaves its level.

**Test.** `OverloadLimitsTest.preemptedLightSearchIsNotRefusedAsAnOutlier`.

## The delay: fixed

The texts were in the write buffer. `PhraseReader.open` decoded all positions of a buffered term without yielding, which took about 15 ms. So each new phrase held a worker until the `OverrunMonitor` replaced its thread.
Runs of 7 s alternated between two indices on one node of 2 cores, on a busy host:

| The texts are in | Simple p99, ms | Steps that lost their worker, in each run |
|---|---|---|
| The write buffer | 39, 49, 48, 21 | 349 to 448 |
| A segment | 10, 6, 7 | 0 |

With more load on the host, the buffer gave 139, 152 and 33 ms, and a segment 184, 19 and 12 ms. The 184 ms, in the process's first such flood, is unexplained.

Now `FieldTerms.openDecoder` decodes about 32,768 positions in a step, and reserves their memory as it goes. `PhraseOpener` uses it, and so does `BufferedTermLoader`, which had the same fault for a single term.
The expansions of a prefix or pattern are still decoded in one step each, with polls.

**Cost.** Each distinct term of a phrase adds a step, which is one check of the time slice.

**Tests.** `LongTextPhraseTest.phraseYieldsWhileItReadsFrequentTermsOfTheWriteBuffer` and `termQueryYieldsWhileItReadsAFrequentTermOfTheWriteBuffer`.
