package checkpoint

import (
	"errors"
	"syscall"

	"github.com/muralto/cutline/internal/platform/filesystem"
)

// maxRemovalAttemptCount exceeds the files that a flush and a merge create or rename after Store.Close.
const maxRemovalAttemptCount = 16

// Remove deletes the directory of a closed Store. A call that was in progress at Close can still
// add a file, which fails one attempt. The next follows at once, because path may be reused later.
func Remove(fileSystem filesystem.FS, path string) (err error) {
	for range maxRemovalAttemptCount {
		if err = fileSystem.RemoveAll(path); !errors.Is(err, syscall.ENOTEMPTY) {
			break
		}
	}
	return err
}
