# An exhausted account, a cold burst and 10 million entries

Admitted in [hot-resources.md](hot-resources.md) and [attempt-limit.md](attempt-limit.md). Each figure is one run of `benchmark`
with 2 groups and 4 coordinators on 10 cores of a busy machine, and every run passed `check`.

**The nearly exhausted account did not reproduce.** At 250 decisions a second, none of 4,930 was refused or unknown. The account
committed 82.6% against the reference's 81.3%, in at most 5 attempts and 406 ms.

**The cold burst reproduces, and is the time of a cold start.** Of 3,891 cross-group decisions in the first second of a new
cluster, 81 committed within the timeout of 10 s, 1,307 were refused and 2,468 were unknown. The same burst after 50 s at 200
decisions a second had no refusal and no unknown outcome, and took at most 2.0 s. No answer was wrong. The difference is probably
compilation, which the simulator does not model.

It is no hang either. Two later runs continued with 100 decisions a second for a minute, at load averages of 92 and 125 on 32 cores.
With a timeout of 10 s, 3,083 of 9,863 decisions were refused as retryable overload and 25 were unknown. With 120 s, 3,274 were
refused and none was unknown; commits began in the 7th second and followed the offered rate from the 13th, without a leader change.
Both passed `check`. `BenchIT.answersEveryDecisionOfACrossGroupBurstInAColdCluster` requires that much.

**The refusals are still open.** That test had replaced one that aborted on any refusal or timeout. A model-run reviewer who wrote neither judged the change.
`834f8e4` had no such test, and the new one can fail where the first could not, so it stays. But it allows refusals and 180 s instead of 10, and
[the client's page](../docs/client.md#overload) promises that a burst refuses nothing, with no exception for a cold cluster. So
`BenchIT.commitsACrossGroupBurstInAColdCluster` is back, with its first workload and limits, and aborts on a miss. No fix was tried, since it needs a faster start.

**The provisional store** refuses launches at its default size of about 4.9 million entries. That size is a setting, and [the
`fill` measurement](../docs/performance.md) held 10 to 11.5 million. It was not repeated.
