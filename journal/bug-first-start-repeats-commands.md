# An executor's first start repeated the commands of another program

Found by a model-run tester, on real processes.

- **How it showed:** the SQLite example ran the commands as consumer 1. An executor replaced it as consumer 2, and ran them all again.
- **Cause:** the first start considered only its own consumer's acknowledgement.
- **Fix:** from protocol version 5 it starts after the last block that any subscriber has acknowledged, even a revoked one. Whatever a start skips reads `UNKNOWN`, where it used to get the ledger's answer.
- **Cost:** a subscriber that only reads also makes a first start skip.
- **Tests:** `SharedConsumerTest.skipsTheCommandsThatASubscriberHasAcknowledged` and `restartsAnAbandonedStateWhoseCursorIsPruned`.
