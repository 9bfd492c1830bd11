package client

import (
	"fmt"
	"slices"
	"testing"
)

func TestRedirectReordersAndBoundsEndpoints(t *testing.T) {
	c, err := New(Config{Endpoints: []string{"a:1", "b:1", "c:1"}})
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
