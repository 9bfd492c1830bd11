package devcluster

import "net"

// Host runs a node at another IP address than that of loopback, such as in a network namespace.
type Host struct {
	Address string
	// CommandPrefix precedes the command of the node, and must keep its process ID.
	CommandPrefix []string
}

// assignHosts moves nodes[i] to hosts[i]. The nodes keep their ports.
func assignHosts(nodes []Node, hosts []Host) error {
	if len(hosts) > 0 && len(hosts) != len(nodes) {
		return newInvalid("the cluster has %d nodes, but %d hosts", len(nodes), len(hosts))
	}
	for index, host := range hosts {
		node := &nodes[index]
		node.host = host
		for _, address := range []*string{&node.Endpoint, &node.PeerAddress, &node.metricsAddress} {
			_, port, _ := net.SplitHostPort(*address) // formatAddress has built the address.
			*address = net.JoinHostPort(host.Address, port)
		}
	}
	return nil
}
