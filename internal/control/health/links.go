package health

import "slices"

// checkLinks names the pairs of voters that both answer the observer, but do not reach each other. A node that has
// just restarted is briefly down for its peers, so both must report the other.
func (o *Observation) checkLinks() []string {
	var links []string
	for _, node := range o.Status.Nodes {
		for _, other := range o.Reports[node.Name].DownVoters {
			if node.Name < other && slices.Contains(o.Reports[other].DownVoters, node.Name) {
				links = append(links, node.Name+" to "+other)
			}
		}
	}
	if len(links) == 0 {
		return nil
	}
	return []string{"voters do not reach each other over " + FormatNames("link", links) +
		"; their groups may not survive the loss of another node"}
}
