// Package workloads embeds the description of the reference regions. The other
// files of this directory are workloads in the format of FORMAT.md.
package workloads

import _ "embed"

// RegionsJSON holds the names of the reference regions and their round trips.
//
//go:embed regions.json
var RegionsJSON string
