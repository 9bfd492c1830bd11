package policy

// GetRootVoterCount returns the number of root voters in a cluster of regionCount regions.
func GetRootVoterCount(regionCount int) int {
	if regionCount >= 5 {
		return 5
	}
	return 3
}
