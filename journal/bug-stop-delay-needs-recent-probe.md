# `http.stop_delay` was ignored without a recent probe

- **Found by:** an independent tester (a model).
- **Symptom:** With `http.stop_delay=8s` and no request for `/_ready`, a node refused connections 0.7 s after SIGTERM.
- **Cause:** `StopAnnouncement` skipped the delay unless a probe had come in the last minute.
- **Fix:** Only the default delay depends on a probe.
- **Cost:** A node with a configured delay always takes that long to stop.
- **Test:** `StopAnnouncementTest`.
