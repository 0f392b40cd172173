# A lost quorum raised an alarm for a healthy consumer

Found by a model-run tester of the status page, in a browser. With 3 replicas stopped, the only alarm said that the consumer had
not acknowledged.

**Cause.** An acknowledgement is ordered by the group, so it cannot advance without a quorum.

**Fix.** The consumer's 30 s count only while its group can order requests. The lost quorum has its own alarm.

**Test.** `ConsumerAlarmsTest.blamesNoConsumerWhileTheGroupCannotOrderItsAcknowledgement`.

**Cost.** None.
