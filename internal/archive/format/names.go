package format

import (
	"context"
	"fmt"
	"iter"
	"path"
	"time"

	"github.com/muralto/cutline/internal/platform/objectstore"
)

// IdentityName is the name of the Identity. All other names start with one of the prefixes.
const (
	IdentityName   = "archive.json"
	ManifestPrefix = "manifests/"
	// DataPrefix holds the tables and the settings.
	DataPrefix = "data/"
	CutsPrefix = "cuts/"
)

// A listing starts with a small page, because most end at their first element.
const minPageCount, maxPageCount = 4, 1000

// formatTime returns a text that sorts by clusterTime. Its hour is a directory, which keeps those of a file system small.
func formatTime(prefix string, clusterTime int64) string {
	clusterTime = min(max(clusterTime, 0), 1e16-1)
	return fmt.Sprintf("%s%s/%016d", prefix, time.UnixMicro(clusterTime).UTC().Format("2006/01/02/15"), clusterTime)
}

// TimedObject is a manifest, a table or settings.
type TimedObject struct {
	// Prefix is ManifestPrefix or DataPrefix.
	Prefix string
	// Time is that of the round that wrote the object.
	Time int64
	// ID is random, so two writers never use the same name.
	ID uint64
}

// GetName returns the name of o.
func (o TimedObject) GetName() string {
	return fmt.Sprintf("%s-%016x", formatTime(o.Prefix, o.Time), o.ID)
}

// ListTimedObjects yields the objects with prefix whose time is at least minTime, oldest first. An error ends the list.
func ListTimedObjects(ctx context.Context, store objectstore.Store, prefix string, minTime int64) iter.Seq2[TimedObject, error] {
	return listObjects(ctx, store, prefix, formatTime(prefix, minTime), func(baseName string) TimedObject {
		object := TimedObject{Prefix: prefix}
		_, _ = fmt.Sscanf(baseName, "%d-%x", &object.Time, &object.ID) // listObjects compares the names.
		return object
	})
}

// FindLatestManifest returns the name of the newest manifest, or "" if there is none. now only shortens the search.
func FindLatestManifest(ctx context.Context, store objectstore.Store, now int64) (name string, _ error) {
	// The search widens until it finds a manifest, and then bisects, because an archive may have stopped years ago.
	// The newest manifest is not before start. None is from end on, unless end is now.
	start, end := int64(-1), now
	for age := time.Minute.Microseconds(); end-start > 10*time.Minute.Microseconds(); age *= 4 {
		probedTime := (start + end) / 2
		if start < 0 {
			probedTime = max(now-age, 0)
		}
		foundTime := int64(-1)
		for object, err := range ListTimedObjects(ctx, store, ManifestPrefix, probedTime) {
			if err != nil {
				return "", err
			}
			foundTime = object.Time
			break
		}
		if start = max(start, foundTime); foundTime < 0 {
			end = probedTime
		}
	}
	for object, err := range ListTimedObjects(ctx, store, ManifestPrefix, start) {
		if err != nil {
			return "", err
		}
		name = object.GetName()
	}
	return name, nil
}

// CutsObject holds the consecutive cuts from First through Last. Objects may overlap, and then agree.
type CutsObject struct {
	First, Last uint64
	// SealedAt is that of the cut Last.
	SealedAt int64
}

// formatCutNumber returns a text that sorts by number, with a directory for each million.
func formatCutNumber(number uint64) string {
	return fmt.Sprintf("%s%014d/%020d", CutsPrefix, number/1e6, number)
}

// GetName returns the name of o.
func (o CutsObject) GetName() string {
	return fmt.Sprintf("%s-%020d-%016d", formatCutNumber(o.Last), o.First, o.SealedAt)
}

// ListCutsObjects yields the objects whose Last is at least minNumber, in the order of Last. An error ends the list.
// If the first of them starts after minNumber, a later one can still hold that cut, after two writers have overlapped.
func ListCutsObjects(ctx context.Context, store objectstore.Store, minNumber uint64) iter.Seq2[CutsObject, error] {
	return listObjects(ctx, store, CutsPrefix, formatCutNumber(minNumber), func(baseName string) (object CutsObject) {
		_, _ = fmt.Sscanf(baseName, "%d-%d-%d", &object.Last, &object.First, &object.SealedAt) // listObjects compares the names.
		return object
	})
}

// listObjects skips the names that no writer of an archive produces.
func listObjects[Object interface{ GetName() string }](
	ctx context.Context, store objectstore.Store, prefix, startAfter string, parseName func(baseName string) Object,
) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for limit, lastName := minPageCount, startAfter; ; limit = min(16*limit, maxPageCount) {
			page, err := store.List(ctx, prefix, lastName, limit)
			if err != nil {
				yield(*new(Object), err)
				return
			}
			for _, listed := range page {
				lastName = listed.Name
				if object := parseName(path.Base(listed.Name)); object.GetName() == listed.Name && !yield(object, nil) {
					return
				}
			}
			if len(page) < limit {
				return
			}
		}
	}
}
