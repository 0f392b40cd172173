# A faulty coordinator can book a look-alike name (open)

Admitted in [input-rules.md](input-rules.md), and reproduced in the engine. With `berth` booked, a part that bypasses the client
commits the same window on `berth` with a trailing space, and on `berth` with a Cyrillic letter.

**Cause.** Replicas compare names byte for byte, and a resource needs no declaration. The look-alike is another resource, so the
booked berth's history stays correct.

**Why it stays open.** Replicas could refuse a fixed list of spaces and invisible characters. But every script is allowed, so the
Cyrillic name is valid for honest clients too, and a faulty coordinator would use that. Normalization depends on the JDK's Unicode
version, on which no certified result may depend. Only declared resources would close it, which is a new feature.

**Test.** `LookAlikeNameTest.refusesLookAlikesOfABookedBerth` is expected to fail.
