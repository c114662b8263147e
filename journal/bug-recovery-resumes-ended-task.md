# A recovery of the metadata group resumed a task that had ended

**How it showed.** In the combined simulation (first seed 7200037), an update by query had reported its end. The metadata group was then lost, and during its recovery the task changed another document.

**Cause.** The recovery continues from a stored map, in which the task was still active. The recovery cancels such tasks, but only in its second plan. The new controller accepted a takeover before that, and the attempt wrote until the cancellation arrived.

**Fix.** While the map may lack changes, the controller refuses the takeover of a task that is neither cancelled nor swapping aliases.

**Test.** `EndedJobRecoveryTest` delays the second plan.
