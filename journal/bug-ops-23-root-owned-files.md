# ops/23: under systemd, no replica started after a restore

Found by a model-run tester of the operator's tools. The documented restore runs as root. All 7 units then exited with
`AccessDeniedException` on `replica-0-0.restart-epoch`, and repeating `install-host` did not help. The same tester found that
`member sync` as root left a lock file with which the service never saved a membership change again (ops/24).

**Cause.** `restore` gave only the data directory to the service's user, and no other command did even that. The first fix of
[ops/6](bug-ops-6-lost-history-extended.md) made each replica read the file. `install-host` set the owner only on its first run.

**Fix.** After any command that opened a cluster directory as root, also one that failed, `DataOwnership` gives root's files among
the project's entries of the data root to that directory's owner. It works relative to open directories and follows no link, so a
compromised service cannot redirect it. `install-host` sets the owner on every run, which repairs existing files and those of a
killed command.

**Test.** `DataOwnershipTest`, which needs root and is skipped otherwise.

**Cost.** Each such command lists the whole data root once.
