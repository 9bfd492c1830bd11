package flow

// ShareRule returns the most that one holder may have of a resource of which the other holders leave leftCount units.
type ShareRule func(leftCount int64) int64

// HalfShare is the ShareRule for memory that a holder can keep for long.
func HalfShare(leftCount int64) int64 { return leftCount / 2 }

// LargeShare is the ShareRule that permits less than seven eighths.
func LargeShare(leftCount int64) int64 { return leftCount - leftCount/8 - 1 }

// WholeShare is the ShareRule that reserves nothing for others.
func WholeShare(leftCount int64) int64 { return leftCount }

// GetPrincipalRule returns LargeShare, or WholeShare for principalID 0, which stands for all clients without TLS.
func GetPrincipalRule(principalID uint32) ShareRule {
	if principalID == 0 {
		return WholeShare
	}
	return LargeShare
}

// ExceedsShare reports whether a holder of heldCount units, with freeCount unused ones, exceeds LargeShare.
func ExceedsShare(heldCount, freeCount int) bool {
	return int64(heldCount) > LargeShare(int64(heldCount+freeCount))
}
