# A wrong clock at the first block

The first block set the retention time with no guard, so clocks that were years ahead made a group refuse real dates.
Anchoring it to a time in the cluster file fails when that file was written under the same clock. Instead, a group
does nothing irreversible with its time for one retention period, in which it has nothing to prune anyway.

The first version recorded every release for a date below the floor. A forged attempt must leave no row, so that needed
three replicas' reports, and an existing test showed that one replica could no longer end such a reservation. The group
clock now skips an attempt's longest lifetime when the floor falls, which expires every attempt that was released without a record.
