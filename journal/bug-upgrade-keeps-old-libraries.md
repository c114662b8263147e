# An archive that was unpacked over an earlier one ran the earlier release

**Found by** a developer (a model) who followed `docs/operations/deployment.md` from the archive.

**How it showed.** After the manual's `tar` command had unpacked 0.3.0 over 0.2.0, `kavra --version` printed 0.2.0. The page's backup and
recovery commands also lacked HTTPS and the API key, so they failed on the cluster that it deploys.

**Cause.** The class path is `lib/*`, and the name of each jar has its version.

**Fix.** `bin/kavra` refuses a library directory with several releases. The page prints the commands that replace the directory, and its other commands address the secured cluster.

**Cost.** None known.

**Test.** `DistributionIT.refusesTheLibrariesOfTwoReleases`. No test runs the page's commands.
