package transfer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// countingPlanner fetches every file, and counts the calls of TrimFile.
type countingPlanner struct{ trimCount int }

func (*countingPlanner) GetPosition(*checkpoint.Manifest, checkpoint.CopyScope) uint64 { return 1 }

func (*countingPlanner) HasGap(*checkpoint.Manifest) bool { return false }

func (p *countingPlanner) TrimFile(*checkpoint.Version, uint64) (checkpoint.File, []byte, error) {
	p.trimCount++
	return checkpoint.File{}, nil, nil
}

func (*countingPlanner) PlanCopy(local, remote *checkpoint.Manifest, _ checkpoint.CopyScope) (checkpoint.CopyPlan, error) {
	return checkpoint.CopyPlan{Manifest: remote, KeptFiles: local.Files}, nil
}

// A refused peer repeats its request five times a second, and each trim may merge 32 MiB.
func TestSourceTrimsOnlyForNewLease(t *testing.T) {
	c, planner := newCopyTest(t), new(countingPlanner)
	c.source.config.Planner = planner
	opener := &source{config: &c.source.config}
	call := checkpointCall{operation: operationOpen, group: c.addReplica(ClassRepair, 1), offset: 1}
	for holder := range directory.NodeID(2 * maxLeaseCount) {
		for range 2 {
			hasResponse := false
			opener.handleOpen(holder, call, func(_ []byte, err error) {
				if hasResponse = true; (err == nil) != (holder < maxLeaseCount) {
					t.Errorf("the request of holder %d ended with error %v", holder, err)
				}
			})
			c.waitUntil(time.Second, "the source responds", func() bool { return hasResponse })
		}
	}
	if planner.trimCount != maxLeaseCount {
		t.Fatalf("the source has trimmed %d files, expected %d", planner.trimCount, maxLeaseCount)
	}
}

// The files of another epoch may hold the writes of a lost interval.
func TestCopyKeepsNoFilesOfAnotherEpoch(t *testing.T) {
	for _, test := range []struct {
		localEpoch, remoteEpoch   directory.Epoch
		isLocalAncestor, isUsable bool
	}{
		{isUsable: true},
		{isLocalAncestor: true, isUsable: true},
		{localEpoch: 1, remoteEpoch: 1, isUsable: true},
		{remoteEpoch: 1},
		{localEpoch: 1},
		{remoteEpoch: 1, isLocalAncestor: true},
		{localEpoch: 1, remoteEpoch: 1, isLocalAncestor: true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newCopyTest(t)
			c.receiver.config.Planner = new(countingPlanner)
			group := c.addReplica(ClassRepair, 1)
			c.requireNoError(c.replicas[group].store.Update(func(next *checkpoint.Manifest) {
				next.Membership = test.remoteEpoch.NewMembership(directory.NewChildReplicaID(1))
			}))
			metadata := checkpoint.Metadata{Index: 1, Term: 1, Membership: test.localEpoch.NewMembership(directory.NewChildReplicaID(1))}
			local, err := checkpoint.Create(c.receiver.config.FS, "/local", checkpoint.Manifest{Metadata: metadata})
			c.requireNoError(err)
			request := Request{
				Source: 1, Group: group, Path: "/copy", Local: local.Acquire(), IsLocalAncestor: test.isLocalAncestor,
				IsCancelled: func() bool { return false },
			}
			hasResult := false
			c.receiver.FetchCheckpoint(request, func(_ *checkpoint.Store, resultErr error) { hasResult, err = true, resultErr })
			c.waitUntil(time.Minute, "the copy ends", func() bool { return hasResult })
			if test.isUsable && err != nil || !test.isUsable && !errors.Is(err, ErrLocalFiles) {
				t.Fatalf("the copy ended with error %v", err)
			}
		})
	}
}
