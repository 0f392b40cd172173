# A header after the first line of a host list became a host

Found by a model-run fixer, with generated and then model-written variants of a host list.

**Symptom.** `cluster init` exited with 0 for a single column with a one-word title above its header `host`, and for two concatenated lists. The hosts
`inventory` and `host` got replicas and keys, which left their groups short of members.

**Cause.** Only the first line was checked for a header. The header below a title also kept that title from being the only word.

**Fix.** Any later line that is only a column title is refused, with the message for an ambiguous first line.

**Test.** `HostListTest.refusesAHeaderAfterTheFirstLine`.

**Cost.** A host with such a name, like `host` or `address`, needs its role on every line, as it did on the first.
