package checker

import (
	"slices"
	"time"
)

// Window is a period in which a rule gave the keys [Start, End) a retention.
type Window struct {
	Start     ByteString    `json:"start"`
	End       ByteString    `json:"end"`
	Retention time.Duration `json:"retention_ns"`
	// KeptFrom is the oldest snapshot time that the window keeps: when this rule, or an
	// earlier one that it has extended, was acknowledged.
	KeptFrom Timestamp `json:"kept_from"`
	// LiveUntil is when a shorter retention or the deletion of the rule was first requested, or 0.
	LiveUntil Timestamp `json:"live_until,omitempty"`
}

// containsRead reports whether [start, end) holds all keys of read. An empty end is unbounded.
func containsRead(start, end ByteString, read *SnapshotRead) bool {
	return start <= read.Start && (end == "" || read.End != "" && read.End <= end)
}

// isKeptByRule reports whether snapshotTime was in the newer half of a window of all keys of
// read, during the whole read.
func (v *verifier) isKeptByRule(read *SnapshotRead, snapshotTime int64) bool {
	snapshot := Timestamp(time.Duration(snapshotTime) * time.Microsecond)
	return slices.ContainsFunc(v.history.Windows, func(window *Window) bool {
		return containsRead(window.Start, window.End, read) && snapshot >= window.KeptFrom &&
			time.Duration(read.Return-snapshot) < window.Retention/2 && (window.LiveUntil == 0 || read.Return < window.LiveUntil)
	})
}
