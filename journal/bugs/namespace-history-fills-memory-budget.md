# The history of a namespace filled the memory budget

**Problem.** Four etcd keys of 1 MiB were overwritten on nodes with a budget of 512 MiB. After 496 puts the history had filled that budget, far below the quota of 2 GiB.
The nodes then refused all puts, also native ones, until a client compacted: only writes purged history, and only above the quota or after an hour.

| Option | Result |
| --- | --- |
| Refuse a quota above the budget | The quotas of many namespaces still add up, and native data shares the budget. |
| Purge when an etcd put is refused | Native writers stay refused once the etcd clients are idle. |
| **The node that lacks memory sends purges with a reduced quota** | Chosen. Each request already carries its quota, so apply is unchanged. |

The node starts at 80% of its budget, before replicas move at 90%. It leaves the histories 1/16 of the budget, because a node that is full of other data would otherwise end every lagging watch and gain nothing.
The last 10 s are still never freed, so a burst can be refused for that long.
