// Package localpath validates the paths that users give for local files and directories.
package localpath

import (
	"fmt"
	"path/filepath"
	"strings"
)

// RejectURL returns an error if path has the form of a URL, such as s3://bucket/name, or of a path on another host,
// such as host:/name. The file system would take either as a relative path into a directory whose name ends with a colon.
func RejectURL(path string) error {
	first, _, hasSeparator := strings.Cut(path, "/")
	if !hasSeparator || !strings.HasSuffix(first, ":") || filepath.VolumeName(path) != "" {
		return nil
	}
	return fmt.Errorf("%q is a URL or a remote path, and only local paths are supported; "+
		"use a local or mounted directory, or start the path with ./ if %q is a local directory", path, first)
}
