package pinning

import (
	"runtime"
	"runtime/debug"
	"testing"
)

var garbage []byte

func TestCollectionIsNearBeforeTheRuntimeStartsIt(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	live := make([]byte, 256<<20)
	defer runtime.KeepAlive(live)
	new(otherThreads).collectGarbage()
	for range 128 {
		garbage = make([]byte, 1<<20)
	}
	if isCollectionNear() {
		t.Fatal("a collection is near after half of the headroom")
	}
	for range 96 {
		garbage = make([]byte, len(garbage))
	}
	if !isCollectionNear() {
		t.Fatal("no collection is near after 224 of 256 MiB of headroom")
	}
}
