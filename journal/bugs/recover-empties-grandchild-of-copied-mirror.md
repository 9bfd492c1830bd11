# A recovery emptied a grandchild whose keys a copied mirror held

**Found by** independent testing of the recovery fixes at 1a9f0c8.

**Symptom.** A mirror on a copied directory had applied one of two missed splits when its voters were lost. `recover` reported `no_source` for the
last cell, and `--allow-empty` dropped its keys.

**Cause.** The child waited for its voters before it started, so it reported no keys. The plan assumed the range in the directory, which was already
narrower.

**Fix.** Such a child reports its real range. While a range is still assumed, no later cell of the plan starts empty.
The grandchild then never led: its vote floor named an entry of the lost epoch, but counted as one of the new epoch. The floor now has the epoch of its replies.

**Cost.** In that case `recover --allow-empty` must be repeated.

**Tests.** `TestUnstartedChildOfCopyIsSourceOfGrandchild`.
