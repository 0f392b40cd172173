# Load excused a lying leader forever

The [overload control](overload-control.md#lying-leaders) let a faulty leader with 21 active coordinators hold every commit at up to 1 s until an operator noticed. Its author's tests showed that.

**Cause.** The allowance for load had no end. A saturated honest leader and a liar give a follower the same observations.

| option | result |
| --- | --- |
| Excuse a delay only above the load that the group has carried promptly | Dropped by reasoning. An honest leader on a ramp saturates at 1.1 times that load, and a liar can keep the throughput while it adds the delay. |
| Let clients declare that they refuse decisions | Dropped by reasoning. The liar delays until they do. |
| **Try another leader after 3 minutes** | Chosen. It is the lifetime of the timeout backoff, which has the same dilemma. |

**Fix.** A second score applies the limit without any allowance for load, and deposes after 3 minutes. The cost is one leader change in 3 minutes for a group that stays saturated.

**A failed attempt** concerned one coordinator that a liar delays by 450 ms. Its overtaken requests counted in proportion to their delay, up to 4 times. That deposed the liar within 5 s instead of 13,
with 138 refusals instead of 992. But it also deposed the honest, saturated leader of `HotGroupScenarioTest.keepsTheSaturatedSuccessorOfAKilledLeader`, so it was undone.

**Test.** `LoadedLiarScenarioTest.deposesALeaderThatImitatesSaturationForThreeMinutes`.
