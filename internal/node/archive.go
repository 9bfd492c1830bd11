package node

import (
	"math/rand/v2"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/writer"
	"github.com/muralto/cutline/internal/model/directory"
)

// archiveStoreWorkerCount leaves a worker for SetArchive while a round and a deletion wait for the store.
const archiveStoreWorkerCount = 3

func (n *Node) newArchiveWriter() *writer.Service {
	config := &n.config
	return writer.New(writer.Config{
		Endpoint: n.endpoint, Replicas: n.Replicas, Root: n.Root, Clock: n.clock, Logger: config.Logger,
		Random:        rand.New(rand.NewPCG(n.endpoint.GetStartID(), uint64(n.endpoint.GetNodeID()))),
		Loop:          config.Executors.NewExecutor("rounds", 1),
		UploadWorkers: config.Executors.NewExecutor(ArchiveExecutor, writer.UploadWorkerCount),
		StoreWorkers:  config.Executors.NewExecutor("store", archiveStoreWorkerCount),
		GetDirectory:  n.Gateway.GetRoutedDirectory, DataDirectory: config.Disk.config.Path, OpenStore: config.OpenStore,
		GetRecordedDirectory: n.GetDirectory, TableBytes: 8 * config.Tuning.PageBytes,
	})
}

// SetArchive serves that call of the API.
func (n *Node) SetArchive(
	authorID uint32, request *cutlinev1.SetArchiveRequest, timeout time.Duration, done func(*cutlinev1.SetArchiveResponse, error),
) {
	n.Archive.SetArchive(authorID, request, timeout, func(err error) { done(&cutlinev1.SetArchiveResponse{}, err) })
}

// ListArchives serves that call of the API.
func (n *Node) ListArchives(timeout time.Duration, done func(*cutlinev1.ListArchivesResponse, error)) {
	if n.GetDirectory().FeatureLevel < directory.FeatureLevelArchive {
		done(&cutlinev1.ListArchivesResponse{}, nil)
		return
	}
	n.Root.ListArchives(timeout, done)
}

// DescribeArchives returns the archives on the local root replica, or nil if there is none.
func (n *Node) DescribeArchives() []*cutlinev1.ArchiveStatus {
	return n.rootService.DescribeArchives().GetArchives()
}
