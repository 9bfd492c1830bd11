// Package workloads embeds the description of the reference regions, and the other
// files of this directory, which are workloads in the format of FORMAT.md.
package workloads

import "embed"

// Files lets an installed binary run a workload by its name.
//
//go:embed control-plane.json hot-key.json read-mostly.json write-only.json
var Files embed.FS

// RegionsJSON holds the names of the reference regions and their round trips.
//
//go:embed regions.json
var RegionsJSON string
