# A command lookup got a final 400 while its group moved to another shard (api/101)

**Found by** a model-run tester of the APIs. After step 1 of the documented move, `GET /v1/decisions/commands` answered 400 with
`retryable: false`, so a planner gave up and did not learn that its command was refused.

**Cause.** `LedgerClient` reported a group without a shard as an invalid argument. A running shard that had gained the group, but
had not been restarted, did the same.

**Fix.** Both report a command lookup as unavailable, which the gateway answers with 503. The operator's requests keep their errors.

**Test.** `UnassignedGroupTest`.

**Cost.** In a cluster without the external service, the lookup is retryable although it succeeds only once a shard is added.
