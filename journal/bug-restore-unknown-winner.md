# A decision that survived only as votes of version 3 could get a second winner

- **Found by** a model, reading [the earlier fix](bug-restore-recorded-votes.md). The simulator's operator had come to pass the override by itself.
- **How it showed:** the votes name no winner. After the override the decision was undecided, although a planner might hold its certificate.
- **Cause:** a home knew only decided and undecided.
- **Fix:** the plan marks the row with `is_outcome_lost`. Commits, aborts and lookups fail with `EFFECTS_LOST`, also with an implicit date, until a late certificate supplies the outcome. Later plans and zone moves copy the mark.
- **Cost:** if the votes had not committed it, the name is unusable for as long as a commit can be retained.
- **Test:** `Version3AcceptanceTest.givesNoSecondWinnerToADecisionWhoseVotesAreGivenUp`.
