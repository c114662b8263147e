# The launcher could not roll a large heap back to 0.3.0

- **Found by:** an independent tester (a model).
- **Symptom:** `kavra cluster restart --home` stopped a node with a heap over 10 GB, and could not start it.
- **Cause:** The command line named `large-heap.options` of the other release, which has no such file.
- **Fix:** It names the file only if that release has it.
- **Cost:** None.
- **Test:** `NodeCommandLineTest`.
