# `cluster init` put five standbys on one ledger host

**How it showed.** While the run on 1,000 machines was prepared, with 20 ledger hosts listed site by site, one bundle had 6 ledger processes of 1.5 GiB each, for a host of 4 GiB.
The manual promises two.

**Cause.** Each standby took the next host in another site, and that is the same host for every shard of a site. The tests had one ledger host in a site.

**Fix.** A standby takes a host with the fewest ledger processes among those in another site. With sites of unequal size, a host can still get more than one.

**Tests.** `HostListTest.givesEachLedgerHostOneStandby` and `prefersLedgerHostsWithoutAShard`.
