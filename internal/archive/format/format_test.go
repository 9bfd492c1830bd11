package format

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/objectstore/memorystore"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestListsFindObjectsByTimeAndCutNumber(t *testing.T) {
	store, ctx := new(memorystore.Store), t.Context()
	start := time.Date(2030, 12, 31, 23, 0, 0, 0, time.UTC).UnixMicro()
	var last TimedObject
	for index := range int64(200) {
		last = TimedObject{Prefix: ManifestPrefix, Time: start + index*time.Minute.Microseconds(), ID: 1<<64 - 1}
		requireSuccess(t, store.Put(ctx, last.GetName(), nil))
		requireSuccess(t, store.Put(ctx, last.GetName()+".copy", nil))
		requireSuccess(t, store.Put(ctx, CutsObject{First: uint64(index)*1e5 + 1, Last: uint64(index+1) * 1e5}.GetName(), nil))
	}
	count := 0
	for _, err := range ListTimedObjects(ctx, store, ManifestPrefix, start+time.Hour.Microseconds()) {
		requireSuccess(t, err)
		count++
	}
	if count != 140 {
		t.Errorf("%d manifests follow the first hour; expected 140", count)
	}
	for _, now := range []int64{start, last.Time, last.Time + (10000 * time.Hour).Microseconds()} {
		if name, err := FindLatestManifest(ctx, store, now); name != last.GetName() {
			t.Errorf("the latest manifest at %d is %q with error %v; expected %q", now, name, err, last.GetName())
		}
	}
	for _, number := range []uint64{1, 1e6, 1e6 + 1} {
		for object, err := range ListCutsObjects(ctx, store, number) {
			if err != nil || object.First > number || object.Last < number {
				t.Errorf("the first object for cut %d is %+v with error %v", number, object, err)
			}
			break
		}
	}
}

func TestManifestIsBoundToItsContentNameAndCluster(t *testing.T) {
	store, ctx := new(memorystore.Store), t.Context()
	written := &Manifest{Identity: NewIdentity("cluster", "r00"), Time: 7, Chains: []Chain{{From: 1, Through: 5}}}
	requireSuccess(t, WriteObject(ctx, store, "intact", written.Encode()))
	if read, err := ReadManifest(ctx, store, "intact", written.Identity); !reflect.DeepEqual(read, written) {
		t.Fatalf("read %+v with error %v; expected %+v", read, err, written)
	}
	content, err := store.Get(ctx, "intact", 0, 1<<20)
	requireSuccess(t, err)
	requireSuccess(t, store.Put(ctx, "renamed", content))
	requireSuccess(t, store.Put(ctx, "truncated", content[:len(content)-1]))
	for name, clusterID := range map[string]string{"intact": "other", "renamed": "cluster", "truncated": "cluster"} {
		if _, err := ReadManifest(ctx, store, name, NewIdentity(clusterID, "r00")); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("the error of %q is %v; expected ErrCorrupt", name, err)
		}
	}
}
