# What the fixes of protocol version 5 cost a commit

The fixes changed retention, reads of pruned rows, shared consumers and the log, so the main job was timed again.
Each build ran the first command of [the performance page](../docs/performance.md#one-terminal-4-groups-on-14-cores) three times, alternately, on an otherwise idle 32-core EPYC virtual machine. Every run passed `check`, and refused nothing.

| 600 decisions/s | 0.3.0 (`24813c6b`) | `56e59d70` |
| --- | --- | --- |
| single-group p50, ms | 12.5; 11.9; 11.3 | 12.4; 12.0; 11.9 |
| single-group p99, ms | 21.7; 19.7; 19.0 | 21.6; 20.1; 19.6 |
| multi-group p99, ms | 24.7; 21.8; 20.7 | 24.0; 23.3; 21.6 |
| delivery p99, ms | 42.8; 41.7; 40.1 | 42.5; 41.1; 40.7 |
| replica CPU time a commit, ms | 11.0; 10.0; 9.0 | 10.3; 10.2; 9.9 |
| seconds for which the cores waited for the host | 80; 23; 5 | 48; 11; 0 |

Each median is within the range of 0.3.0. The quietest pair suggests up to 10% more CPU time, which three runs cannot separate from the noise.
These runs have no executor, restore or zone move. The changelog lists what the fixes cost there.
