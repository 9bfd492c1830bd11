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

// An operator creates one of these files in a copied data directory.
const (
	// ConfirmationFileName states that the writes since the copy may be lost. A group with a majority of such copies is
	// recovered, so that no cut or revision gets a second meaning.
	ConfirmationFileName = "CONFIRM_COPY"
	// CurrentCopyFileName states that the node has not run since the copy, so its groups continue their epochs.
	CurrentCopyFileName = "CONFIRM_CURRENT_COPY"
)

// confirmation is the state of one of those files. It holds for one copy. The node renames the file to markerPrefix
// and its own file identity, which differs in a later copy. saveIdentity deletes it together with the outdated markers.
type confirmation struct {
	fileName, markerPrefix string
	isConsumed             *bool
}

func (d *Disk) listConfirmations() []confirmation {
	return []confirmation{
		{CurrentCopyFileName, markerPrefix + "confirmed-", &d.isConfirmed},
		{ConfirmationFileName, markerPrefix + "loss-accepted-", &d.isLossAccepted},
	}
}

// getConfirmationName returns the name under which the file with name confirms this copy.
func (d *Disk) getConfirmationName(kind confirmation, name string) (string, error) {
	fileIdentity, err := d.getCopyIdentity(name)
	return kind.markerPrefix + hex.EncodeToString([]byte(fileIdentity)), err
}

// loadConfirmation loads the confirmations that an earlier start on this copy has consumed, and d.sources.
func (d *Disk) loadConfirmation() error {
	names, err := d.config.FS.List(d.config.Path)
	if err != nil {
		return err
	}
	for _, name := range names {
		for _, kind := range d.listConfirmations() {
			if strings.HasPrefix(name, kind.markerPrefix) {
				expectedName, err := d.getConfirmationName(kind, name)
				if err != nil {
					return err
				}
				*kind.isConsumed = *kind.isConsumed || name == expectedName
			}
		}
		if err := d.loadSource(name); err != nil {
			return err
		}
	}
	return nil
}

// consumeConfirmation handles the file of kind, if that exists. A directory that is no copy deletes the file, which
// would otherwise confirm its future copies.
func (d *Disk) consumeConfirmation(kind confirmation) error {
	name, err := d.getConfirmationName(kind, kind.fileName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !d.isRestored:
		err = d.config.FS.RemoveAll(d.getPath(kind.fileName))
	default:
		d.config.Logger.Info("an operator has confirmed the copy of the data directory", "file", kind.fileName)
		*kind.isConsumed = true
		err = d.config.FS.Rename(d.getPath(kind.fileName), d.getPath(name))
	}
	return errors.Join(err, durable.SyncDirectory(d.config.FS, d.config.Path))
}

// checkConfirmation passes a confirmation to the replicas, and logs once that they need one. It runs on diskLoop.
func (n *Node) checkConfirmation() {
	disk := n.config.Disk
	for _, kind := range disk.listConfirmations() {
		if err := disk.consumeConfirmation(kind); err != nil {
			n.config.Logger.Warn("could not consume the confirmation file", "file", kind.fileName, "error", err)
		}
	}
	switch {
	case disk.isConfirmed:
		n.Host.ConfirmCopy()
	case disk.isLossAccepted:
		n.Recovery.RecoverAcceptedCopies(n.config.Logger)
	case disk.isRestored && !n.hasRequestedConfirmation:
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
	if n.Recovery.IsLossAccepted() {
		const message = "runs on a confirmed copy of its data directory, and waits for the recovery of its groups, "
		if failure := n.Recovery.GetCopyRecoveryFailure(); failure != "" {
			return message + "whose last attempt has failed: " + failure
		}
		return message + "which starts once all their nodes run this release and most copies are confirmed"
	}
	return fmt.Sprintf("runs on an unconfirmed copy of its data directory, %s, or create a file in its data directory: "+
		"%s if the later writes may be lost, or %s if the node has not run since the copy",
		problem, ConfirmationFileName, CurrentCopyFileName)
}
