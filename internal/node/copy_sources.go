package node

import (
	"encoding/hex"
	"fmt"
	"sync"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/durable"
)

// An unconfirmed copy has all that an epoch has acknowledged if that epoch began on it. It records each such epoch before
// its start, in a file whose name has its own file identity, like a confirmation.
const sourceNameFormat = markerPrefix + "source-%d-%d-"

type sourceKey struct {
	group directory.GroupID
	epoch directory.Epoch
}

// copySources maps a sourceKey to whether its file is durable. It is safe for concurrent use.
type copySources struct{ states sync.Map }

// hasSource is multiraft.Config.IsSourceRecorded.
func (c *copySources) hasSource(group directory.GroupID, epoch directory.Epoch) bool {
	isDurable, _ := c.states.Load(sourceKey{group, epoch})
	return isDurable == true
}

// getSourceName returns the name under which the file with name records key on this copy.
func (d *Disk) getSourceName(name string, key sourceKey) (string, error) {
	fileIdentity, err := d.getCopyIdentity(name)
	return fmt.Sprintf(sourceNameFormat, key.group, key.epoch) + hex.EncodeToString([]byte(fileIdentity)), err
}

// loadSource adds the file with name to d.sources, if this copy has written it.
func (d *Disk) loadSource(name string) error {
	var key sourceKey
	if count, _ := fmt.Sscanf(name, sourceNameFormat, &key.group, &key.epoch); count < 2 {
		return nil
	}
	expectedName, err := d.getSourceName(name, key)
	if err == nil && name == expectedName {
		d.sources.states.Store(key, true)
	}
	return err
}

func (d *Disk) saveSource(key sourceKey) error {
	const temporaryName = markerPrefix + "source"
	if err := durable.WriteFile(d.config.FS, d.getPath(temporaryName), formatVersion, nil); err != nil {
		return err
	}
	name, err := d.getSourceName(temporaryName, key)
	if err != nil {
		return err
	}
	if err := d.config.FS.Rename(d.getPath(temporaryName), d.getPath(name)); err != nil {
		return err
	}
	return durable.SyncDirectory(d.config.FS, d.config.Path)
}

// recordSource is multiraft.Config.RecordSource.
func (n *Node) recordSource(group directory.GroupID, epoch directory.Epoch) {
	disk, key := n.config.Disk, sourceKey{group, epoch}
	if _, isKnown := disk.sources.states.LoadOrStore(key, false); isKnown {
		return
	}
	n.diskLoop.Post(func() {
		if err := disk.saveSource(key); err != nil {
			n.config.Logger.Warn("could not record the source of a recovery", "group", group, "error", err)
			disk.sources.states.Delete(key)
			return
		}
		disk.sources.states.Store(key, true)
	})
}

// hasWitnessedRecovery is multiraft.Config.HasWitnessedRecovery. The host is created before n.Recovery.
func (n *Node) hasWitnessedRecovery(group directory.GroupID, epoch directory.Epoch) bool {
	return n.Recovery.HasWitnessedRecovery(group, epoch)
}
