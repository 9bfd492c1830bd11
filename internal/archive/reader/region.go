package reader

import (
	"context"
	"sort"
	"time"

	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/platform/objectstore"
)

const (
	// listedManifestCount is the number of names that one listing adds to a region.
	listedManifestCount    = 4
	maxCachedManifestCount = 8
)

// region is the archive of one region. The ranges of a cut have nearly equal positions, so it caches what they share.
type region struct {
	store    objectstore.Store
	identity format.Identity

	// listed holds the first manifests whose times are at least listedFrom.
	listed     []format.TimedObject
	listedFrom int64
	manifests  map[string]*format.Manifest
}

// findManifest returns the first manifest whose time is at least minTime, or nil.
func (r *region) findManifest(ctx context.Context, minTime int64) (*format.Manifest, error) {
	index := sort.Search(len(r.listed), func(index int) bool { return r.listed[index].Time >= minTime })
	if minTime < r.listedFrom || index == len(r.listed) {
		index, r.listed, r.listedFrom = 0, nil, minTime
		for object, err := range format.ListTimedObjects(ctx, r.store, format.ManifestPrefix, minTime) {
			if err != nil {
				return nil, err
			}
			if r.listed = append(r.listed, object); len(r.listed) == listedManifestCount {
				break
			}
		}
	}
	if len(r.listed) == 0 {
		return nil, nil
	}
	return r.readManifest(ctx, r.listed[index].GetName())
}

// findLatestManifest returns nil if the region has no manifest.
func (r *region) findLatestManifest(ctx context.Context) (*format.Manifest, error) {
	name, err := format.FindLatestManifest(ctx, r.store, time.Now().UnixMicro())
	if name == "" {
		return nil, err
	}
	return r.readManifest(ctx, name)
}

func (r *region) readManifest(ctx context.Context, name string) (*format.Manifest, error) {
	if cached := r.manifests[name]; cached != nil {
		return cached, nil
	}
	manifest, err := format.ReadManifest(ctx, r.store, name, r.identity)
	if err != nil {
		return nil, err
	}
	if r.manifests == nil || len(r.manifests) == maxCachedManifestCount {
		r.manifests = map[string]*format.Manifest{}
	}
	r.manifests[name] = manifest
	return manifest, nil
}
