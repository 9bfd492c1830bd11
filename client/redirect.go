package client

import (
	"slices"
	"time"
)

// maxLearnedEndpointCount bounds the endpoints that a Client keeps beyond Config.Endpoints.
const maxLearnedEndpointCount = 8

// followRedirect makes address the most preferred endpoint. Calls move there once it is ready.
func (c *Client) followRedirect(address string, now time.Duration) {
	if c.endpoints[0].isPinned || !c.mayConnectTo(address) {
		return
	}
	preferred := c.learnEndpoint(address)
	c.endpoints = slices.DeleteFunc(c.endpoints, func(known *endpoint) bool { return known == preferred })
	c.trimLearnedEndpoints()
	c.endpoints = slices.Insert(c.endpoints, 0, preferred)
	c.updateConnections(now)
}

// mayConnectTo reports whether operations may go to an address that a node has named. Behind a tunnel, an advertised
// address may be unreachable, or belong to another cluster.
func (c *Client) mayConnectTo(address string) bool {
	return c.config.FollowRedirects || slices.Contains(c.config.Endpoints, address)
}

// learnEndpoint returns the endpoint with address, which it adds as the least preferred one if it is new.
func (c *Client) learnEndpoint(address string) *endpoint {
	for _, known := range c.endpoints {
		if known.address == address {
			return known
		}
	}
	added := &endpoint{address: address}
	c.endpoints = append(c.endpoints, added)
	return added
}

// trimLearnedEndpoints makes room for one more learned endpoint, by removing some that have no connection.
func (c *Client) trimLearnedEndpoints() {
	limit := len(c.config.Endpoints) + maxLearnedEndpointCount
	for index := len(c.endpoints) - 1; index >= 0 && len(c.endpoints) >= limit; index-- {
		if known := c.endpoints[index]; known.connection == nil && !slices.Contains(c.config.Endpoints, known.address) {
			c.endpoints = slices.Delete(c.endpoints, index, index+1)
		}
	}
}
