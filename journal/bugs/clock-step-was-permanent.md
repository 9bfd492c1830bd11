# A clock step was permanent

**Symptom.** Two of a region's three wall clocks stepped a year ahead for 1 s. Revisions stayed ahead, and cuts and pins expired.

**Cause.** Cluster time followed a regional majority of wall clocks forward by any amount, the root expired by its leader's time,
and only the gateway checked `after_revision`.

**Fix.** [The fault model](../../docs/fault-model.md#clocks) has the rules. These alternatives were compared by reasoning or by tests, not timed.

| Option | Result |
| --- | --- |
| Limit each step of a running node to 1 s | The first fix. Small steps added up, and a restart adopted any wall time. |
| A budget for steps, with no exception | `TestOneBadClockNeverMovesValidTimeAhead` failed: two starting nodes chose a clock that was an hour behind, and the third could not correct them. The time that lost such a tie now stays acceptable. |
| Each node always samples all regions | Rejected for its traffic. Root replicas do so, and other nodes only while they see an offset; otherwise they send one ping in 10 s. |
| A root leader with a wrong time proposes nothing | Rejected: cuts would stop while it leads. It seals with the median of the regions. |
| The leader delays its floor entries | Not sufficient: Apply removes pins, and raises the floors of all windows, by the time of any entry. |
| One expiry time that trails cluster time | Rejected: after a step of a year, new history would stay for a year. |
| The log records each unmeasured interval as a gap | Chosen. Windows skip gaps, and pins stay longer by them. Moving `expires_at` itself failed `TestFixturesOpen`, so the delay is a field of its own. A log without gap entries replays as before. |

**Limits.** A region that starts alone cannot tell a downtime of up to 7 days from wrong clocks. Gaps at first
[needed a feature level](upgrade-downtime-counted-as-age.md).

**Tests.** `clock_steps_test.go` and `clock_expiry_test.go` in the simulation. Each of ten rules was disabled in turn, and at least one test failed each time.
