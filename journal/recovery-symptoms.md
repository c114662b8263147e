# Two symptoms of recoveries that were seen once

A recovery without its import's files once counted no document, and a request once got 503 after a repeated recovery. Neither run left a script or a log. Neither was reproduced.

| Attempt | Result |
|---|---|
| The recovery without an import's files, on three busy cores with real processes | 6 of 6 runs counted all 6,000 documents. |
| `bin/test --long InterruptedRecoveryTest -Dkavra.first.seed=5`, which interrupts each case at every step and repeats the recovery | 1,019 cases passed. |
| [The combined simulation](combined-simulation.md), with about seven losses of a majority in each run, and reads after each | 306 seeds showed neither symptom. |

A clash of ports was suspected for the first, and is not proven.
