# A gateway that had missed a terminal ended a watch for good

**Found by** a model's code review. A watch that failed over to such a gateway got 400 or 403, which no client repeats.

**Cause.** The terminal and the grants were checked against the local configuration, before the membership barrier.

**Fix.** Such a refusal is checked again after a barrier in a granted group.

**Cost.** A mistyped terminal takes one round of status requests, and gets 503 while that group has no quorum.

**Tests.** `WatchedGroupsTest`: `learnsAMissedTerminalBeforeItRefusesAPrefix` and `refusesAPrefixOnceItsConfigurationIsCurrent`.
