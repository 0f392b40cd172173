# Requests for a watermark that did not rise stored blocks without end

A lead of a model-run tester, which a model-run fixer showed in the simulator. It was not run on processes.

**Cause.** A home asked for an awaited watermark every 2 s, and each follower every 20 s. Each request stores a block in the participant, and its answer one in the home.
A participant that has been idle for `clock_jump_threshold_seconds` pauses its retention, so its watermark stays and it prunes nothing. That gave 121 requests in 200 s, until an operator resumed its pruning.

**Fix.** A replica waits for a quarter of the time since the watermark last rose, up to an hour. A lasting pause still costs up to 168 requests a day for each home.

**Test.** `RetentionScenarioTest.backsOffFromAPausedParticipantsWatermark` failed before.

**Cost.** After a long pause, the home prunes its decisions later: by up to an hour, and by up to 4 more for each successive replica that it asks in vain.
