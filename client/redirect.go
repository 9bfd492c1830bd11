package client

import (
	"slices"
	"time"
)

// maxLearnedEndpointCount bounds the endpoints that a Client keeps beyond Config.Endpoints.
const maxLearnedEndpointCount = 8

// followRedirect makes address the most preferred endpoint. Calls move there once it is ready.
//
// Without Config.FollowRedirects it ignores an address that is not configured. Behind a tunnel, an
// advertised address may belong to another cluster, which would then receive the writes.
func (c *Client) followRedirect(address string, now time.Duration) {
	if c.endpoints[0].isPinned || !c.config.FollowRedirects && !slices.Contains(c.config.Endpoints, address) {
		return
	}
	preferred := &endpoint{address: address}
	if index := slices.IndexFunc(c.endpoints, func(known *endpoint) bool { return known.address == address }); index >= 0 {
		preferred = c.endpoints[index]
		c.endpoints = slices.Delete(c.endpoints, index, index+1)
	}
	for index := len(c.endpoints) - 1; index >= 0 && len(c.endpoints) >= len(c.config.Endpoints)+maxLearnedEndpointCount; index-- {
		if known := c.endpoints[index]; known.connection == nil && !slices.Contains(c.config.Endpoints, known.address) {
			c.endpoints = slices.Delete(c.endpoints, index, index+1)
		}
	}
	c.endpoints = slices.Insert(c.endpoints, 0, preferred)
	c.updateConnections(now)
}
