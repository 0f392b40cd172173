# A release that was unpacked over the old one ran the old code

Found by a model-run tester of the operator's tools. `--version` said 0.2.0, and all servers started and committed, but with the
classes of 0.1.0. No client of 0.2.0 could connect.

**Cause.** The jars' names have their version, so both sets stayed in `lib/`, and the class path is in name order. No page said to
remove the old directory.

**Fix.** The launcher refuses a library directory with two versions of the protocol jar, which every release has. The upgrade
step says to move the old directory away.

**Test.** The `release` stage of `bin/verify` adds a second version of that jar, and expects the refusal.

**Cost.** None. The tester's script now ends at its first commit, because no server starts.
