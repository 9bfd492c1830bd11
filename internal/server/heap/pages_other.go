//go:build !linux

package heap

func mapPages(addressRange) {}
