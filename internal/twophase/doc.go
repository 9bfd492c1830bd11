// Package twophase holds the messages and the replicated state of transactions across key groups. It performs no I/O
// and reads no clock. Package cell applies the steps below, and package gateway sends them.
//
// A request is divided into one part for each key group. One of them, the home, takes no lock. Each attempt of the
// request has its own AttemptID.
//
//  1. Prepare. The cell of each other part stores an Intent, which locks the keys of the part, at a revision p. Its
//     Vote has the result of the part's conditions, and its results for both branches.
//  2. Decide. At a revision R above every p, the home selects the branch, applies its own writes, and stores the
//     response for retries. If another part writes in that branch, it also stores a Decision, which never expires.
//  3. Resolve. Each other cell raises its revision above R, applies the branch with revision R, and removes the intent.
//  4. Forget. The home removes a decision once each of its parts has confirmed step 3.
//
// The coordinator stores nothing. If it fails, the leader of an intent sends Settle to the home, which returns the
// decision or else stores an abort marker, and continues with step 3. The leader of a decision repeats steps 3 and 4.
//
// # Why it is safe
//
// No key of a part changes between p and its Resolve, whose revision exceeds R. All reads and writes therefore take
// effect at R. Each rule prevents one interleaving:
//
//   - A read waits for exclusive locks. Otherwise it could miss a transaction that was acknowledged after step 2.
//   - An attempt that the home reports as aborted has an abort marker until its deadline, after which no Decide
//     executes. Otherwise a delayed Decide could commit it after its locks were released.
//   - A coordinator aborts by itself only if no Decide can have been proposed, for the same reason.
//   - Resolve applies only an intent with p below R. A delayed copy of Prepare can store the intent again after step
//     3, and the branch would otherwise be applied twice.
//   - Resolve raises the revision above that of the home's answer even without a decision. Otherwise a later write
//     to a key that the transaction has only read could get a revision below R.
//   - A part that has committed refuses each later Prepare of its request. Otherwise a retry would apply it again after a
//     recovery of the home has lost the response.
//
// A command that holds locks waits only for a transaction of lower Priority, and otherwise aborts (wait-die). No
// cycle of transactions that wait for locks can therefore form. The same rule covers a Prepare that waits behind a
// write: if that write waits for an older transaction, the Prepare passes it or aborts.
package twophase
