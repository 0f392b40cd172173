# ops/9: keeping a replaced block forked the group

Found by a model-run tester of the operator's tools. A backup of a deposed leader was restored with
`--keep-prepared-blocks`. The acceptance called the external service unreachable and advised `--ignore-unreachable`,
with which the group forked.

**Cause.** Every failure to read a holder was reported alike. Besides, the first block after the restart committed the kept
block as its ancestor, before anything had checked it.

**First fix.** A holder that contradicts the cut is a conflict, which no option overrides. But a process with the rival
receipt raised the fork alarm before that refusal, and the rerun of the script ended with `GROUP_DISTRUSTED`.

**Fix.** Under rules version 3, an unsigned restore names the epoch of its cut. A proof that ends in such a provisional
receipt certifies no verdict, vote, effect or read of a kept block, in the Java and the Node verifier, and a subscription
takes it only once its head declares the same cut. So it can safely contradict nothing that a later epoch signed. Silencing only
the alarm was rejected: 5 faulty members could have certified a rival block unnoticed. The field also keeps earlier
certificates valid, and stored blocks replay as before.

**Tests.** `RestoreLimitsTest.raisesNoForkAlarmBeforeTheAcceptanceOfAReplacedBlock`,
`RestoreEvidenceTest.certifiesAndContradictsNothingWithAReplacedBlockUntilTheAcceptance`,
`EffectConsumerTest.deliversNoBlockThatOnlyARefusedRestoreProves` and
`RestoreAcceptanceTest.neverResumesWithABlockThatTheGroupHasReplaced`.

**Cost.** Other groups get the results of a kept prepared block only when they ask after the acceptance. If no holder has the
rival block, the acceptance succeeds, and the fork is real.

[Final backups](final-backups.md) later removed the option, and with it that acceptance.
