# Certificates of a dropped history

After `restore --restart-group`, the certificates that the backup lacks still verify. In a scripted test, one liar showed such a prepare
certificate. Its signers took it as proof of a rollback and marked themselves, and the group never committed again.

| option | outcome |
| --- | --- |
| Record a last vote in the restart epoch | It covers that message only. A liar that runs on its old disk still feeds dropped blocks with their commit proofs to a peer, which commits them. |
| Ignore every certificate from before the restart epoch | Rejected. The backup's own uncommitted blocks may be certified to a client, so they must be carried, and a wiped replica fetches old blocks by their old proofs. |
| Read the cut from the replicated state | Rejected. It is there only after the first new block, and a wiped replica reaches the dropped blocks before that one. |
| Log the restart epoch and the backup's highest rank, and ignore what lies between | Chosen. It is derived from the record that a restore already wrote. |

A wiped replica has no such record. It takes the boundaries that 3 intact peers name, and adopts no certificate before that.
That costs no round trip, because it already waits for 5 of them before it votes.
