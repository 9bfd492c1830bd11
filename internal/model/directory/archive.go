package directory

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// Archive holds the settings of the archive of one region. It needs FeatureLevelArchive.
type Archive struct {
	Region string `json:"region"`
	// URL is canonical, and holds no credentials.
	URL string `json:"url"`
	// SetVersion is the Directory.Version that has set URL.
	SetVersion uint64 `json:"set_version"`
	// Retention is 0 if the archive keeps everything.
	Retention time.Duration `json:"retention,omitempty"`
	// Interval separates the starts of two rounds of uploads.
	Interval time.Duration `json:"interval"`
	// Departures holds the moves whose history is not archived yet.
	Departures []Departure `json:"departures,omitempty"`
}

// Departure states that Keys have moved to a region without an archive at the cluster time Time.
type Departure struct {
	Keys keyspace.Range `json:"keys"`
	Time int64          `json:"time"`
}

// FindArchive returns the archive of region, or nil.
func (d *Directory) FindArchive(region string) *Archive {
	index := slices.IndexFunc(d.Archives, func(archive Archive) bool { return archive.Region == region })
	if index < 0 {
		return nil
	}
	return &d.Archives[index]
}

// GetArchiveHint returns the end of the message of an EXPIRED error. It omits the URLs, which only an administrator
// may see. d may be nil.
func (d *Directory) GetArchiveHint() string {
	if d == nil || len(d.Archives) == 0 {
		return ""
	}
	return "; to read older history, repeat the command with `--archive URL`, which `cutline archive status` lists"
}
