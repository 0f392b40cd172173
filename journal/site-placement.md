# Sites in the placement

## Problem

`cluster init` filled hosts in list order. With four sites listed alternately, every group had all 7 members in one site, so the loss of a site stopped a quarter of the groups.

## Options

These were compared by reasoning, not by runs.

| question | options | choice |
| --- | --- | --- |
| Fewer than four sites | Refuse, or spread evenly and warn | Warn, and name the sites that cannot be lost. Two sites still keep copies of the data apart. |
| Which members go near the coordinators | The first leader, or the first two | The first only. On 46 hosts in four sites with all coordinators in one, 20 such replicas would share 12 hosts, and both would fail together. |
| Locality against balance | Always the coordinators' site, or only among the least loaded hosts | The latter. Otherwise a site with one host would get every leader. |
| Which coordinators use a group | A new field, or `--grant` | Grants, and without them equal ranges of terminals, as the load generator assumes. |
| Sites in the cluster file | Yes, or no | No. Groups prefer low indexes as leaders, so the placement alone expresses locality. The cost: nothing checks the site of a replacement host. |

The site limit can exclude the least loaded host, so a second pass moves replicas while two hosts differ by 2. With 200 groups on 940 hosts in 4, 5 or 8 sites,
every first leader gets a host to itself in its site, and no host gets more than 2 replicas.

## The loss of a site

4 groups on 20 one-core hosts in four sites, at 600 decisions/s, one run. The site with all 4 leaders lost power for 60 s, while the coordinator stayed up.
Nothing was refused or unknown, and `check` passed. The longest stall of a group was 825 ms. The p99 was 1,442, 983 and 393 ms in the first three seconds, and then
about 70 to 150 ms, against 50 to 90 before. About half of the slowest commits' time was the rerun of their launches.

The return to the restarted leaders, 50 to 60 s after their start, gave at least two seconds with a p99 above 400 ms.
