# The seeds rarely found a planted bug

Found by `bin/verify planted-bugs`: `sign-in-unconfirmed-epoch` passed 20,000 `durability` seeds. On `834f8e4` it passed 6,000 too,
so the check had been passing by chance. [The generator's first measurement](correlated-faults.md) was 3 failures in 1,500.

**Cause.** By reading, not measured: since epochs can be skipped, a wiped replica rejoins well above the proven epoch, so only a rollback
still exposes the bug. A rollback applied only to a running replica, which by then had told its restarted peers of its epoch.

**Fix.** The generator also rolls back a replica that is down, to its disk from the start of a storage stall.

**Test.** The planted bug now fails 5 of the first 4,000 `durability` seeds. The code without it passes the first 5,000.

**Cost.** None in the product. Seeds with such a rollback have another schedule.
