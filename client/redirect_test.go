package client

import (
	"fmt"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestRedirectReordersAndBoundsEndpoints(t *testing.T) {
	c, err := New(Config{Endpoints: []string{"a:1", "b:1", "c:1"}, ClusterID: fakeClusterID, FollowRedirects: true})
	if err != nil {
		t.Fatal(err)
	}
	// A closed client opens no connection.
	c.isClosed = true
	listAddresses := func() (addresses []string) {
		for _, known := range c.endpoints {
			addresses = append(addresses, known.address)
		}
		return addresses
	}
	for _, address := range []string{"c:1", "d:1", "a:1"} {
		c.followRedirect(address, 0)
	}
	if expected := []string{"a:1", "d:1", "c:1", "b:1"}; !slices.Equal(listAddresses(), expected) {
		t.Fatalf("the endpoints are %q; expected %q", listAddresses(), expected)
	}
	for index := range 100 {
		c.followRedirect(fmt.Sprint("learned:", index), 0)
	}
	if addresses := listAddresses(); len(addresses) != 3+maxLearnedEndpointCount || !slices.Contains(addresses, "b:1") {
		t.Fatalf("the endpoints are %q; expected the configured ones and %d more", addresses, maxLearnedEndpointCount)
	}
}

func TestDefaultClientFollowsRedirectsOnlyAmongItsEndpoints(t *testing.T) {
	first := startNode(t, &fakeNode{})
	second := startNode(t, &fakeNode{})
	unlisted := startNode(t, &fakeNode{})
	c := connectClient(t, first, second)
	for _, address := range []string{second.address, unlisted.address} {
		c.mutex.Lock()
		source := c.primary
		c.mutex.Unlock()
		c.handleResponse(source, &cutlinev1.BatchResponse{ClusterTime: fakeClusterTime, Redirect: address})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.endpoints) != 2 || c.endpoints[0].address != second.address {
		t.Fatalf("the first of %d endpoints is %s; expected %s", len(c.endpoints), c.endpoints[0].address, second.address)
	}
}
