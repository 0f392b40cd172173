# Ambiguous names and times

**Problem.** A lease of a booked berth committed if the name had a trailing space, or if the times were in milliseconds.
Under `LC_ALL=C` the JVM decoded `fee-Ä` and `fee-Å` to the same replacement characters. Release 0.1.0 stored all of these.

| option | result |
| --- | --- |
| Trim and normalize | Rejected on paper. It changes branch ids behind the caller's back, and makes stored names unreachable. |
| Check in the constructors of `Effect` and `DecisionId` | Rejected on paper. They also decode stored parts, in replicas and consumers. |
| Check in the state machine | Rejected on paper. NFC depends on the JDK's Unicode version, so replicas could diverge. A coordinator can book any name that it likes anyway: the rule guards against mistakes, not against faulty members. |
| NFKC | Rejected on paper. It refuses ordinary Thai (U+0E33) and Japanese with full-width digits. |
| Check where the client encodes a branch | Chosen. A printable ASCII name costs one pass over its characters. |

**Stored names.** A read cannot be refused in advance, so it fails only if it finds nothing. A release has the same problem.
The first version let it through, and a misspelled release then rejected its decision for good. Reading the lease first would fail
the retry of a release that had succeeded. Instead its branch ends an attempt that cannot reject, as a compensation's does. That costs
no round when the lease exists.

**A wrong guess.** No test used times past the year 9999 explicitly, but `bench --profile` did: it kept runs apart with a random origin
of up to 2^52, and failed at once. The 2.5 × 10^11 seconds until the year 9999 are too few, at 240,000 calendar seconds for each decision of a zone.
The origin moved by −2^53, which keeps every distance between leases and the 7-byte operands.

**Locale.** The launcher sets `LC_ALL=C.UTF-8`. Refusing U+FFFD in arguments would have locked out the names that the defect stored, so the
command compares non-ASCII arguments with `/proc/self/cmdline`. `"%d".formatted` uses the default locale's digits, and certified refusals contain such text,
so every process also sets the root locale.

**File variants.** 49 variants of the trace sample and 51 of a branches file gave no silent misread. The offset `+0100` was refused and is now accepted.
