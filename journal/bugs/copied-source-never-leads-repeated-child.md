# A copied source never led the child of a repeated split

- **Found by:** `TestDisastersAmongChanges`, in 1 of 299 seeds.
- **Symptom:** A recovery stayed in the state "starting" for good, and the keys of one cell were unavailable.
- **Cause:** A mirror on a copied disk had admitted the child of a split that it had not applied, with the last entry of the voters as its vote floor. As the
  source it repeated the split, which starts the log of the child again. That log was below the floor, so the only voter never campaigned.
- **Fix:** A repeated split clears a floor that stems from an earlier epoch. One from the new epoch stays, since a replay of the split must not erase it.
- **Cost:** None.
- **Test:** `TestCopiedSourceLeadsChildOfRepeatedSplit`.
