package node

import (
	"encoding/json"
	"errors"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
)

// Release 0.1 ignores feature levels, and would run on data that it does not understand. Every release reads the
// identity file first, and stops at another format version. upgradedIdentityVersion has the content of formatVersion,
// and is written as soon as that excludes no release to which an operator may go back.
const upgradedIdentityVersion = 2

func (d *Disk) readIdentity() ([]byte, error) {
	encoded, err := durable.ReadFile(d.config.FS, d.getPath(identityName), formatVersion)
	if errors.Is(err, codec.ErrNewerFormat) {
		d.isUpgraded = true
		return durable.ReadFile(d.config.FS, d.getPath(identityName), upgradedIdentityVersion)
	}
	return encoded, err
}

func (d *Disk) writeIdentity(next identity, isUpgraded bool) error {
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	version := byte(formatVersion)
	if isUpgraded {
		version = upgradedIdentityVersion
	}
	return durable.WriteFile(d.config.FS, d.getPath(identityName), version, encoded)
}

// upgradeIdentity selects upgradedIdentityVersion if this node last ran v0.1, which advertises no level, or if
// current has a level that v0.2 and 7437957 refuse anyway. It keeps the marker, so it does not accept a copy.
func (d *Disk) upgradeIdentity(current *directory.Directory) error {
	if d.isUpgraded {
		return nil
	}
	self := current.FindNodeByDisk(d.GetID())
	if current.FeatureLevel < directory.FeatureLevelCheckedState && self.FeatureLevel != directory.FeatureLevelInitial {
		return nil
	}
	err := d.writeIdentity(d.identity, true)
	d.isUpgraded = err == nil
	return err
}
