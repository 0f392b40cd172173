# Unexplained stalls did not reproduce

Admitted in [failover-latency.md](failover-latency.md), [page-loads.md](page-loads.md) and [commit-window.md](commit-window.md): a
leader that is silent for 1 s every 10 s above 3,000 decisions a second, and leaders that overload deposes.

One group ran on 10 cores of a busy machine, with `benchmark --profile port --rate 500 --ramp 10:15:16 --seconds 55
--warmup-seconds 25`. Of 8,000 decisions a second it committed 5,252 and refused the excess. In those 30 s no outcome was unknown,
the longest gap between commits was 193 ms, no leader changed, and `check` passed.

That is one run. The earlier stalls were on hosts with one core each, which were not available, and large calendars were not
tried. So the cause is still unknown. Nothing was changed.

**Test.** None shows the stalls. `LeaderChoiceTests.keepsSaturatedLeaderThatIsSilentForOneSecond` and `keepsSlowLeaderOnlyUnderHeavyClientLoad` check
in simulated time that such a stall, or a queue under load, deposes no leader.
