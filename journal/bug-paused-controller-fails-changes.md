# A change that meets a paused controller waits 30 s and gets 503

- **Found by:** an independent tester (a model).
- **Symptom:** A change of settings just after the controller was paused failed after 30 s, although another had taken over within 4 s.
- **Cause:** One attempt had the request's whole time.
- **Fix:** An attempt ends when the map names another controller. The next has the same request id, so the change takes effect once.
- **Test:** `ControllerRequestScenarioTest.changeThatMeetsAPausedControllerGoesToItsSuccessor`.
