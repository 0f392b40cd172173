# A faulty coordinator booked a look-alike name

Admitted in [input-rules.md](input-rules.md), and reproduced in the engine. With `berth` booked, a part that bypassed the client
committed the same window on `berth` with a trailing space, and on `berth` with a Cyrillic letter.

**Cause.** Only clients applied the name rules, and they allowed any mix of scripts.

**Fix.** Under rules version 3, replicas refuse an attempt that would create a resource with an ambiguous name
(`AmbiguousNames.describeNewResource`). A resource with a version is exempt, so stored names keep working, and imports of a restore
are not checked. The characters are fixed lists. Normalization is checked only within ranges that JDK 25 has fully assigned, for
which Unicode guarantees the same result for ever. A homoglyph counts only beside an ASCII letter, so every script stays usable.

The first analysis gave up, because normalization depends on the JDK and every script is allowed. Rejected on paper: ICU's
confusables, which would tie replay to one library version, and an index of stored names, since a look-alike zone is in another group.

**What no rule can refuse.** `berth-l` beside `berth-1`, or Cyrillic `А-1` beside Latin `A-1`, is the same request whether an honest
planner means another berth or a faulty one means the booked berth. Such a booking is on its own resource, and changes no other. A
coordinator with that grant could also release the real lease.

**Test.** `LookAlikeNameTest`. It pins the result for every code point, so another JDK or an edit cannot change replay unnoticed.

**Cost.** A new resource whose zone or name has such a mixed word is refused, also for honest clients. Each effect reads its
resource's version once more; that was not measured.
