# A standby that missed the loss of its group counted as a subscriber

- **Found by** a model-run tester, on real processes.
- **How it showed:** a filtered standby was paused while `member edit` took its group and gave it back. At a later handover to a new consumer, the pending commands never ran and read `UNKNOWN`.
- **Cause:** the removal deletes the group's record of the instance. The standby saw no denial, so it sent no further update, and its acknowledgements counted as a subscriber's.
- **Fix:** after each membership change that names its consumer, an instance reads the state, which records it again. It acknowledges nothing in between.
- **Cost:** one update in each group for each such change.
- **Open:** an acknowledgement that it has made before it learns of the changes still counts once, which affects a handover that is in progress at that time. A model-run tester showed it in 3 of 3 runs on real processes.
- **Test:** `CommandClaimScenarioTest.keepsCommandsForANewConsumerAfterAStandbyHasMissedTheLossOfItsGroup`.
- **Tried for that remainder:** keeping the instance's record at a removal. It passes `SharedConsumerTest.skipsNothingForTheLateAcknowledgementOfAnInstanceThatHasLeftAndReturned`, which is expected to fail, but breaks four other cases, since a removal is how an instance ends.
  Exempting only its acknowledgements would run commands twice if that consumer returns as a real subscriber. A fix needs an acknowledgement that names its sender's role.
