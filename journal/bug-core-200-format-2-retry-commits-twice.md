# A format 2 retry committed twice after a long outage

Found by a model-run tester. A participant was down for longer than the retention, while planners repeated their requests. Some fees then applied twice.

**Cause.** The home stays bound to an attempt until the votes arrive, however late. It then recorded a commit whose date was already past retention, so the waiting retry did not find it.

**Fix.** Under protocol version 4, a group that learns a commit more than a 64th of the retention after the end of its date counts the retention from that time. Version 3 keeps the rules of 0.2.0.

**Test.** `LeaseRetentionTest.keepsACommitForTheRetentionAfterAVerdictThatAnOutageHasDelayed`.
