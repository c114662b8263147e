# A throttled remote scroll expired

**Found by.** An independent tester (a model).

**Symptom.** A pause of over 30 minutes between batches failed the task.

**Cause.** The keep-alive was a constant.

**Fix.** It is 30 minutes plus the pause at the current rate, at most 24 hours. A pause ends 15 minutes before it, also after a rethrottle.

**Cost.** A rate that needs a longer pause is exceeded.

**Test.** `RemoteScrollTest.keepAliveOutlastsThePause`.
