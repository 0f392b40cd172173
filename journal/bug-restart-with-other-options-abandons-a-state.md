# A restart with other options skipped pending commands

Found by a model-run tester. A filtered executor started once without its filter, and then with it again. Beside a subscriber that only reads, its pending commands became `UNKNOWN` and never ran.

**Cause.** A state counted as abandoned once no member's *last* declaration named it, and an abandoned state skips what a subscriber has acknowledged.

**Fix.** The group keeps each filtered index that a member has declared. So only a removal from the group abandons a state, also after a start with a wrong index.

**Test.** `SharedConsumerTest.skipsNothingForASubscriberAfterARestartWithOtherOptions`.
