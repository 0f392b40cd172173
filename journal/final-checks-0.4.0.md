# The final checks of release 0.4.0

| check | build | result |
| --- | --- | --- |
| 50,000 new simulator seeds, from 41,000,000 | `8a40168f` | 5 failed; see below. They were not repeated after the later fixes. |
| The reproduction scripts of the known bugs, 38 of them ported to today's interfaces | `c5cdbb6d` | 190 of 192 pass. One shows a stated limit of restores. The other recovers a shard without the option that the shard names, and passes with it. One more needs a Prometheus server, and was not run. |
| Clients' records against the promises, by a model-run tester, with faults and two upgrades | `c5cdbb6d` | 105,705 calls in 3 runs. It found one wrong sentence in the manual, on the ledger's answers from before the switch. Restores and power losses were not among its faults. |
| [The scale run](scale-run-final.md) | `a7f8f54a` | `check` passed on 24.8 million decisions. |

| seed | cause | state |
| --- | --- | --- |
| 41024044 | [A compensation reverses a lost branch](bug-compensation-reverses-a-lost-branch.md) | open |
| 41043726 | A command that was queued across the switch to version 5 is denied | open; the cost of stopping two filters from both running it |
| 41031573 | [A refusing leader slows an executor](bug-refusing-leader-slows-an-executor.md) | open |
| 41046569 | A client spins without a block interval | fixed |
| 41023104 | The simulator's driver took a retryable refusal for a failure | fixed |

CI's 2,300 seeds show none of them, so a larger run belongs early in the work on a release. This one took 5.5 core-hours, and its failures were read too late for a change of protocol.
