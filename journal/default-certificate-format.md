# The default certificate format

**Problem.** [Parallel votes](parallel-votes.md) were an option in 0.2.0, so default clients took two rounds across groups. On one-core hosts at the design load their median was 54 ms
instead of 33, and 244 instead of 134 with 30 ms between sites. Format 2 had stayed optional because a restore could lose a commit that only votes prove.

**Decision: a commit that names no format accepts format 2 from protocol version 4.** The fixes of those restore bugs need that version's results.

| option | result |
| --- | --- |
| Format 2 as soon as the client is upgraded | A default client would be exposed to the restore bugs until the switch. |
| The format is fixed when the client opens | Every gateway and planner would need a restart after the switch. |
| A third constant in `CertificateFormat` | Every `switch` and every caller of `values()` would have to handle a value that is no format. |
| **The option is unset by default, and each commit reads the cluster's version** | Chosen. A running client changes over when it learns of the switch. |

Compensations keep format 1. They are rare and begin with reads, so a round matters little there.

**Cost.** An attempt cannot be aborted while one of its groups has no quorum, and the home holds a reservation too. A verifier of format 1 alone breaks at the switch, unless its program asks for that format.

**Tests.** `VersionSwitchScenarioTest.makesCertificateFormat2TheDefaultOfARunningClient` and `CertificateFormatIT`. The scripted client tests and the simulator's clients now name format 1, which they used before.
