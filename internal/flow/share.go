package flow

// ExceedsShare reports whether a principal that holds heldCount units of a node's resource, of which freeCount
// are unused, must get no more. It may use seven eighths of what the other principals leave.
func ExceedsShare(heldCount, freeCount int) bool {
	const maxHeldPerFree = 7
	return heldCount >= maxHeldPerFree*freeCount
}
