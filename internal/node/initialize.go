package node

import (
	"errors"
	"fmt"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/root"
	"github.com/muralto/cutline/internal/storage/wal"
)

// Initialize makes the node a member of the cluster that first describes. With the
// initial directory of a cluster it creates the node's replicas; a node that joins
// later gets its replicas through membership changes. After a failure or a crash
// the disk is still uninitialized.
func (d *Disk) Initialize(first *directory.Directory, tuning Tuning) error {
	self := first.FindNodeByDisk(d.GetID())
	if self == nil {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the directory has no node with disk ID %s", d.GetID())
	}
	fileSystem, groupsPath := d.config.FS, d.getDataPath(groupsName)
	if err := durable.CreateDirectory(fileSystem, groupsPath); err != nil {
		return err
	}
	filesystem.SpreadSubdirectories(fileSystem, groupsPath)
	records := []wal.Record{nodeRecord{}.encodeRecord()}
	var err error
	createReplica := func(group directory.GroupID, membership directory.Membership, getState func() []byte) {
		if err == nil && first.Version == directory.InitialVersion && membership.HasNode(self.ID) {
			var record wal.Record
			record, err = multiraft.CreateReplica(fileSystem, groupsPath, self.ID, group, membership, getState())
			records = append(records, record)
		}
	}
	createReplica(directory.RootGroupID, first.Root, func() []byte { return root.NewInitialState(first) })
	for _, cell := range first.Cells {
		createReplica(cell.ID, cell.Membership, func() []byte { return replica.NewInitialState(cell) })
	}
	if err != nil {
		return err
	}
	if err := d.createLog(records, tuning); err != nil {
		return fmt.Errorf("create the WAL: %w", err)
	}
	next := d.identity
	next.FirstDirectory, next.JoinEndpoints, next.SupersedingRecoveryIDs = first.Encode(), nil, nil
	return d.saveIdentity(next)
}

func (d *Disk) createLog(records []wal.Record, tuning Tuning) error {
	var tasks callerExecutor
	result := errors.New("the disk is full")
	log, err := wal.Create(wal.Config{
		FS: d.config.FS, Directory: d.getDataPath(logName), Executor: &tasks, Clock: &tasks, Logger: d.config.Logger,
		SegmentBytes: tuning.LogSegmentBytes, OnPressure: func([]directory.GroupID) {}, OnFailure: func(err error) { result = err },
	})
	if err != nil {
		return err
	}
	log.Append(records, func() { result = nil })
	for index := 0; index < len(tasks); index++ {
		tasks[index]()
	}
	return errors.Join(result, log.Close())
}

// callerExecutor collects tasks for its caller to run. Its time stands still, so
// delayed tasks never run.
type callerExecutor []func()

func (e *callerExecutor) Post(task func())                { *e = append(*e, task) }
func (e *callerExecutor) PostAfter(time.Duration, func()) {}
func (e *callerExecutor) GetElapsed() time.Duration       { return 0 }
