// Package writer streams the history of a region to its archive. journal/archive.md has the alternatives.
//
// One node of the region coordinates a round (round.go):
//  1. It reads the latest manifest, which is all the state that there is.
//  2. It uploads the new cuts and settings of the root.
//  3. It passes the chains of each cell to one replica, which uploads tables and returns longer chains (upload.go).
//  4. It writes the next manifest, and then lets the root release the history that the manifest holds.
//
// History is the same on all replicas, and every name is used once. A round that fails, or that overlaps that of another
// coordinator, therefore only leaves objects that expiry.go deletes. No step needs a lock or a leader.
package writer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/root"
)

// Config holds the dependencies of a Service.
type Config struct {
	Endpoint *peer.Endpoint
	Replicas *replica.Manager
	Root     *root.Client
	Clock    clock.Clock
	Logger   *slog.Logger
	Random   *rand.Rand
	// Loop does no I/O. UploadWorkers read history and write tables. StoreWorkers make all other requests to the store,
	// of which a round and a deletion each block one.
	Loop, UploadWorkers, StoreWorkers executor.Executor
	// GetDirectory should include the splits and merges that the root has not recorded yet.
	GetDirectory func() *directory.Directory
	// GetRecordedDirectory has only the changes that the root has recorded.
	GetRecordedDirectory func() *directory.Directory
	// DataDirectory is that of the node, which may hold no archive.
	DataDirectory string
	// OpenStore is nil for objectstore.Open.
	OpenStore func(ctx context.Context, url string) (objectstore.Store, error)
	// TableBytes is 0 for defaultTableBytes.
	TableBytes int
}

// Service uploads the tables of the replicas of one node, and coordinates rounds if it is the first live node of its region.
type Service struct {
	config Config
	ctx    context.Context
	// Stop cancels all requests to the store.
	Stop context.CancelFunc

	isStarted     atomic.Bool
	lastObjectID  atomic.Uint64
	uploadedBytes struct{ bases, versions, other atomic.Uint64 }
	// requestedAt is the elapsed time of the last request for an upload.
	requestedAt atomic.Int64

	uploads taskQueue

	storeMutex sync.Mutex
	storeURL   string
	store      objectstore.Store

	coordinator
}

// New registers with config.Endpoint.
func New(config Config) *Service {
	if config.OpenStore == nil {
		config.OpenStore = objectstore.Open
	}
	s := &Service{config: config}
	s.ctx, s.Stop = context.WithCancel(context.Background())
	s.avoidedUntil = make(map[directory.NodeID]int64)
	s.lastObjectID.Store(config.Random.Uint64())
	serveJSON(config.Endpoint, peer.MethodOpenArchive, s.serveOpen)
	serveJSON(config.Endpoint, peer.MethodUpload, s.serveUpload)
	serveJSON(config.Endpoint, peer.MethodStoreTable, s.serveStoreTable)
	return s
}

// GetUploadedBytes returns what this node has written since its start. otherBytes covers cuts, settings and manifests
// before their compression.
func (s *Service) GetUploadedBytes() (baseBytes, versionBytes, otherBytes uint64) {
	return s.uploadedBytes.bases.Load(), s.uploadedBytes.versions.Load(), s.uploadedBytes.other.Load()
}

func (s *Service) getNodeName(id directory.NodeID) string {
	if node := s.config.GetDirectory().GetNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprint(id)
}

func (s *Service) newObjectName(prefix string, roundTime int64) string {
	return format.TimedObject{Prefix: prefix, Time: roundTime, ID: s.lastObjectID.Add(1)}.GetName()
}

func serveJSON[Request, Response any](endpoint *peer.Endpoint, method peer.Method, serve func(*Request, func(Response, error))) {
	endpoint.Serve(method, func(_ directory.NodeID, payload []byte, respond func([]byte, error)) {
		request := new(Request)
		if err := codec.DecodeJSON(payload, request); err != nil {
			respond(nil, err)
			return
		}
		serve(request, func(response Response, err error) {
			if err != nil {
				respond(nil, err)
				return
			}
			respond(json.Marshal(response))
		})
	})
}

// callJSON runs done on Config.Loop. Its error wraps peer.ErrNoResponse or a *cutlinev1.Error.
func callJSON[Response any](s *Service, node directory.NodeID, method peer.Method, request any, timeout time.Duration, done func(Response, error)) {
	payload, err := json.Marshal(request)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", request, err))
	}
	s.config.Endpoint.Call(node, method, payload, timeout, func(payload []byte, err error) {
		s.config.Loop.Post(func() {
			var response Response
			if err == nil {
				err = codec.DecodeJSON(payload, &response)
			}
			done(response, err)
		})
	})
}

// target names an archive in a request.
type target struct {
	URL      string          `json:"url"`
	Identity format.Identity `json:"identity"`
}

func (s *Service) getStore(ctx context.Context, url string) (_ objectstore.Store, err error) {
	s.storeMutex.Lock()
	defer s.storeMutex.Unlock()
	if s.storeURL != url {
		s.storeURL = ""
		if s.store, err = s.config.OpenStore(ctx, url); err != nil {
			return nil, err
		}
		if strings.HasPrefix(url, "file:") {
			s.store = mountedStore{s.store}
		}
		s.storeURL = url
	}
	return s.store, nil
}

// mountedStore fails a Put after which the directory lacks the identity. It was then unmounted, so the object may be on the
// disk of the node, and must not release any history.
type mountedStore struct{ objectstore.Store }

func (s mountedStore) Put(ctx context.Context, name string, content []byte) error {
	if err := s.Store.Put(ctx, name, content); err != nil {
		return err
	}
	if _, err := format.ReadIdentity(ctx, s.Store); err != nil {
		return fmt.Errorf("check the mount after the write of %s: %w", name, err)
	}
	return nil
}

// openArchive returns the store of archive once it has found its identity there. A node without the mount of a shared
// directory would otherwise write to its own disk, where no reader finds the objects.
func (s *Service) openArchive(ctx context.Context, archive target) (objectstore.Store, error) {
	store, err := s.getStore(ctx, archive.URL)
	if err != nil {
		return nil, err
	}
	found, err := format.ReadIdentity(ctx, store)
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return nil, fmt.Errorf("%w; all nodes of the region must share %s, and `cutline archive set` creates that object", err, archive.URL)
	case errors.Is(err, objectstore.ErrAccessDenied):
		// The next attempt reads the files of credentials again.
		s.storeMutex.Lock()
		defer s.storeMutex.Unlock()
		s.storeURL = ""
	case err == nil && found != archive.Identity:
		err = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"%s holds the archive of region %q of cluster %s; region %q of cluster %s needs its own URL",
			archive.URL, found.Region, found.ClusterID, archive.Identity.Region, archive.Identity.ClusterID)
	}
	return store, err
}

// openRequest asks a node whether it can use an archive.
type openRequest struct {
	target
	// MayCreate lets the node write the identity to an empty store.
	MayCreate bool          `json:"may_create,omitempty"`
	Timeout   time.Duration `json:"timeout"`
}

func (s *Service) serveOpen(request *openRequest, done func(struct{}, error)) {
	s.config.StoreWorkers.Post(func() {
		ctx, cancel := context.WithTimeout(s.ctx, request.Timeout)
		defer cancel()
		err := s.checkArchive(ctx, request)
		if err == nil {
			done(struct{}{}, nil)
			return
		}
		code, message := cutlinev1.ErrorCode_ERROR_CODE_INVALID, err.Error()
		if typed := cutlinev1.FindError(err); typed != nil {
			code, message = typed.Code, typed.Message
		} else if errors.Is(err, objectstore.ErrUnavailable) || errors.Is(err, objectstore.ErrFull) || ctx.Err() != nil {
			code = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
		}
		done(struct{}{}, cutlinev1.Errorf(code, "node %s cannot use the archive: %s", s.getNodeName(s.config.Endpoint.GetNodeID()), message))
	})
}

// checkArchive accepts only an empty store or the archive itself, so no administrator can make a node replace or delete
// another file of its host.
func (s *Service) checkArchive(ctx context.Context, request *openRequest) error {
	location, err := objectstore.ParseURL(request.URL)
	if err != nil {
		return err
	}
	dataDirectory, _ := filepath.Abs(s.config.DataDirectory) // Without it, filepath.Rel fails.
	if relative, err := filepath.Rel(dataDirectory, location.Path); location.Bucket == "" && err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("%s is within the data directory of the node", request.URL)
	}
	store, err := s.openArchive(ctx, request.target)
	if errors.Is(err, objectstore.ErrNotFound) && request.MayCreate {
		if err = s.createArchive(ctx, request.target); err == nil || errors.Is(err, objectstore.ErrExists) {
			store, err = s.openArchive(ctx, request.target)
		}
	}
	if err != nil {
		return err
	}
	// The credentials may permit only reads.
	now, _ := s.config.Clock.GetClusterTime()
	probeName := s.newObjectName(format.DataPrefix, now)
	if err = store.Put(ctx, probeName, nil); err == nil {
		_ = store.Delete(ctx, probeName) // Only the retention of the archive needs that permission.
	}
	return err
}

func (s *Service) createArchive(ctx context.Context, archive target) error {
	store, err := s.getStore(ctx, archive.URL)
	if err != nil {
		return err
	}
	objects, err := store.List(ctx, "", "", 1)
	switch {
	case err != nil:
		return err
	case len(objects) > 0 && objects[0].Name != format.IdentityName:
		return fmt.Errorf("%s is not empty and has no %s; an archive needs a new or empty directory or prefix", archive.URL, format.IdentityName)
	}
	content, _ := json.Marshal(archive.Identity) // It has only strings and a number.
	return store.Create(ctx, format.IdentityName, content)
}
