package node

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/platform/durable"
)

// ConfirmationFileName is the file that an operator creates in a copied data directory, to state that the copy is
// current or that the writes since it may be lost.
const ConfirmationFileName = "CONFIRM_COPY"

// A confirmation holds for one copy. The node renames the file to confirmationPrefix and its own file identity,
// which differs in a later copy. saveIdentity deletes it together with the outdated markers.
const confirmationPrefix = markerPrefix + "confirmed-"

// getConfirmationName returns the name under which the file with name confirms this copy.
func (d *Disk) getConfirmationName(name string) (string, error) {
	fileIdentity, err := d.config.GetFileIdentity(d.getPath(name))
	return confirmationPrefix + hex.EncodeToString([]byte(fileIdentity)), err
}

// loadConfirmation sets isConfirmed if an earlier start on this copy has consumed a confirmation, and loads d.sources.
func (d *Disk) loadConfirmation() error {
	names, err := d.config.FS.List(d.config.Path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, confirmationPrefix) {
			expectedName, err := d.getConfirmationName(name)
			if err != nil {
				return err
			}
			d.isConfirmed = d.isConfirmed || name == expectedName
		} else if err := d.loadSource(name); err != nil {
			return err
		}
	}
	return nil
}

// consumeConfirmation handles ConfirmationFileName, if that exists. A directory that is no copy deletes the file,
// which would otherwise confirm its future copies.
func (d *Disk) consumeConfirmation() error {
	name, err := d.getConfirmationName(ConfirmationFileName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !d.isRestored:
		err = d.config.FS.RemoveAll(d.getPath(ConfirmationFileName))
	default:
		d.config.Logger.Info("an operator has confirmed the copy of the data directory")
		d.isConfirmed = true
		err = d.config.FS.Rename(d.getPath(ConfirmationFileName), d.getPath(name))
	}
	return errors.Join(err, durable.SyncDirectory(d.config.FS, d.config.Path))
}

// checkConfirmation passes a confirmation to the replicas, and logs once that they need one. It runs on diskLoop.
func (n *Node) checkConfirmation() {
	disk := n.config.Disk
	if err := disk.consumeConfirmation(); err != nil {
		n.config.Logger.Warn("could not consume the confirmation file", "file", ConfirmationFileName, "error", err)
	}
	if disk.isConfirmed {
		n.Host.ConfirmCopy()
	}
	if disk.isRestored && !n.hasRequestedConfirmation {
		if message := n.describeUnconfirmedCopy(); message != "" {
			n.hasRequestedConfirmation = true
			n.config.Logger.Error("this node " + message)
		}
	}
}

func (n *Node) describeUnconfirmedCopy() string {
	var problem string
	switch {
	case !n.Host.IsUnconfirmedCopy():
		return ""
	case slices.ContainsFunc(n.Host.ListGroups(), (*multiraft.Group).NeedsConfirmedCopies):
		problem = "like most voters of its groups, so those may lack acknowledged writes and serve nothing: " +
			"stop these nodes and start them on their original directories (unless `recover` has run since they started on the copies)"
	case slices.ContainsFunc(n.Host.ListGroups(), (*multiraft.Group).IsAdmissionDeferred):
		problem = "and none of its replicas serves while the silent voters of one of its groups may be copies too: " +
			"start those voters, or start this node on its original directory (unless `recover` has run since it started on the copy)"
	default:
		return ""
	}
	return fmt.Sprintf("runs on an unconfirmed copy of its data directory, %s, "+
		"or, if the copy is current or the later writes may be lost, create the file %s in its data directory",
		problem, ConfirmationFileName)
}
