package server

import "testing"

func TestAdvertiseHostIsNormalized(t *testing.T) {
	for host, expected := range map[string]string{
		"[::1]":             "[::1]:7401",
		"[fe80::1%eth0]":    "[fe80::1%eth0]:7401",
		"192.0.2.1":         "192.0.2.1:7401",
		"eu-1.example.com.": "eu-1.example.com.:7401",
		"node_1":            "node_1:7401",
	} {
		options := newTestOptions(t)
		options.AdvertiseHost = host
		identity, err := options.getIdentity()
		if err != nil || identity.PeerAddress != expected {
			t.Errorf("host %q results in %v and error %v; expected peer address %q", host, identity, err, expected)
		}
	}
}

func TestMalformedAdvertisedAddressIsRefused(t *testing.T) {
	for _, host := range []string{
		"[[::1]]", "[::1", "[::1]:7400", "[::]", "[]", "[example.com]", "example.com:7400", "http://example.com",
		"example.com ", "a,b", "a..b", "192.0.2.1/24", "192.0.2.256",
	} {
		options := newTestOptions(t)
		options.AdvertiseHost = host
		_, err := options.getIdentity()
		requireInvalid(t, err, "--advertise-host")
	}
	for _, address := range []string{"127.0.0.1:", "127.0.0.1:00", "127.0.0.1:65536"} {
		options := newTestOptions(t)
		options.PeerListen = address
		_, err := options.getIdentity()
		requireInvalid(t, err, "give a port")
	}
}
