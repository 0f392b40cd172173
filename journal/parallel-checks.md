# Parallel checks

`bin/verify` took 34 minutes on 32 cores, because its stages, modules and test classes ran in turn. Each is now a job with its own CPUs and ports.

- JUnit's console launcher runs the tests, since Maven would run the modules in dependency order. It finds the same tests.
- The linters and the release build use a copy of the sources, so they replace no class that a test uses.
- Integration tests count the host's cores, not their own, so they start the same threads as before.

| run, on 32 cores | time |
| --- | --- |
| the planted bugs in one job, beside other load | 14 min 17 s |
| a job for each, and the upgrade stage, beside other load | 17 min 38 s |
| the same on a nearly idle machine | 10 min 9 s |

Two things failed at first. Random probing missed the only free range for 200 groups, so the search is now exhaustive. Biome scanned directories that the build was deleting. It has not run on 2 cores.
