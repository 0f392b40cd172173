# Two answers that a zone move made inconsistent

Both were found by a model-run tester.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Between the activation and `ZoneMoveEnd`, `external read` gave the source's old copy. | It routed by the membership log alone. | During an open move it reads the target's shard once that has the activation. | `ZoneMoveIT` |
| A repeated compensation listed its reversing effects in another order. | A repetition lists the recorded parts, which the move has regrouped. | Both are sorted as in the reversal. | `repeatsTheOrderOfReversingEffectsAfterMove` |
