// Package leasing is what a cell replicates about leases and locks besides its records, and the rules that change it.
// It performs no I/O and reads no clock. Package frontend/leases sends the steps below.
//
// A fencing token (L, K, R) states that lease L acquired key K at revision R. A write with that token takes effect
// before the next holder acquires K, or fails. Up to three cells take part: that of L, that of K, and that of the write.
//
// # A fenced write
//
//  1. Check (lease.ActionRecordKey). The cell of L confirms that L is live at a revision V, and records the key of
//     the write in the ranges of L.
//  2. Open (lease.ActionOpenFence). The cell of K confirms that no other holder has had K since R, and marks the fence
//     of K as open. A node omits this step if it has done it since the last invalidation of L.
//  3. Write. The transaction carries V. Its cell rejects it if it has learned of an end or an invalidation of L above V.
//
// # A takeover
//
// An open fence outlasts a delete or an overwrite of K, and no put can attach K to a lease until it is closed.
//
//  4. Reject. The cell of K rejects such a put at a revision J, and marks the fence as closing. Step 2 now fails.
//  5. Invalidate (lease.ActionInvalidateTokens). The cell of L records a revision W, and returns the ranges of L.
//  6. Announce. Each cell in those ranges learns W.
//  7. Close (lease.ActionCloseFences). The cell of K closes the fences of L that were closing at J. The put is repeated.
//
// The end of L does the same for all its keys: W is the end, step 6 follows, and only then are the keys deleted.
//
// # Why it is safe
//
// Take a write that the cell of K has let pass, and any later holder of K. The write found no invalidation between
// its step 1 and the step 2 on which it relies. That step 2 left the fence open, so steps 4 to 7 follow it and
// precede the holder. Hence V < W, and step 5 returns the key of the write. Its cell either applies the write before
// step 6, or rejects it. Steps 6 and 7 pass their revisions on, so the revision of the write is below the holder's too.
//
// Each rule prevents one interleaving:
//
//   - Step 1 precedes step 2. Otherwise steps 4 to 7 could run between them, and V would be above W.
//   - Step 2 fails while the fence is closing. Otherwise it could follow step 5 with V above W, and step 7 would close
//     the fence in front of that write.
//   - A node repeats step 2 after each invalidation, for the same reason.
//   - Step 2 compares R with the start of the tenure, not with the creation of K. Otherwise a token would be valid
//     again after two overwrites had passed K to another lease and back.
//   - Step 7 spares a fence that began to close after J. Otherwise a delayed copy could close a fence that was
//     opened again, before the steps 5 and 6 of the next takeover. A merge restarts each closing, because J
//     may be a revision of the other cell.
//   - Step 4 makes the checks of the rejected put stale. It stores no result, so a delayed copy could otherwise take
//     effect after its caller was refused.
//
// A takeover can stop after any step. If L still has K, step 2 opens the fence again after takeoverTimeout. That
// interval only lets a takeover win against a busy holder, and safety does not depend on it.
//
// A recovery can lose an open fence or a range. It therefore invalidates the tokens of its cells, and no lock there
// changes hands until the barrier in frontend/leases has done step 6 for all leases.
//
// # The upgrade from v0.3
//
// A cell applies the rules in legacy_*.go until its first keyed command. From then on it rejects the earlier
// commands, and converts each recorded lock before a step uses it. A write that passed under the earlier rules has a
// recorded lock, which becomes an open fence, and step 5 ends the earlier checks in the cell of L.
package leasing
