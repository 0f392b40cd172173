# `cluster init` took a header or a mistyped address for a host

Found by a model-run tester of the operator's procedures. `IPv4`, `Column1` and `127.0.0.300` got replicas, and two spellings of
one address got two members of a group.

**Cause.** Only a first line without digits was suspected as a header, and hosts were compared as text.

**Fix.** A first line without a role is refused if it is the only name above addresses, or a default column title. Addresses are
parsed and compared in one form, and an IPv4 address must be canonical. Existing cluster files are read as before.

**Test.** `HostListTest`.

**Cost.** A list whose first host is its only name needs the role `replica` on that line.
