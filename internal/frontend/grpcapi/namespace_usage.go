package grpcapi

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxConcurrentUsageReads bounds each of the two kinds of reads of one list of namespaces.
const maxConcurrentUsageReads = 64

var namespaceKeys = keyspace.NewPrefixRange([]byte(keyspace.NamespaceRoot))

// addUsage sets the usage of those of listed, which are in current, whose cells answer within the timeout of ctx.
func addUsage(ctx context.Context, backend *storeBackend, current *directory.Directory, listed []*cutlinev1.Namespace) {
	// Each region has its own readers, so that an unreachable one delays no other.
	byRegion := map[string][]*cutlinev1.Namespace{}
	for _, message := range listed {
		byRegion[message.Region] = append(byRegion[message.Region], message)
	}
	var regions errgroup.Group
	for _, messages := range byRegion {
		regions.Go(func() error {
			var reads errgroup.Group
			reads.SetLimit(maxConcurrentUsageReads)
			for _, message := range messages {
				reads.Go(func() error {
					return newNamespaceRows(backend, current.FindNamespace(message.Name)).addUsage(ctx, message)
				})
			}
			return reads.Wait()
		})
	}
	_ = regions.Wait() // A failure leaves the usage absent.
}

// listUnnamedNamespaces returns the prefixes with rows that lie between the namespaces of current, as far as their
// cells answer within the timeout of ctx.
func listUnnamedNamespaces(ctx context.Context, backend *storeBackend, current *directory.Directory) []*cutlinev1.Namespace {
	var prefixes [][]byte
	for index := range current.Namespaces {
		prefixes = append(prefixes, current.Namespaces[index].GetPrefix())
	}
	slices.SortFunc(prefixes, bytes.Compare)
	gaps := []keyspace.Range{namespaceKeys}
	for _, prefix := range prefixes {
		gaps[len(gaps)-1].End = prefix
		gaps = append(gaps, keyspace.Range{Start: keyspace.NewPrefixRange(prefix).End, End: namespaceKeys.End})
	}
	found := make([][][]byte, len(gaps))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentUsageReads)
	for index, gap := range gaps {
		reads.Go(func() (err error) {
			found[index], err = listNamespacePrefixes(ctx, backend, gap)
			return err
		})
	}
	_ = reads.Wait() // The cell of a failed read also shows as unavailable in the status.
	var unnamed []*cutlinev1.Namespace
	// A namespace may have been created during the reads.
	latest := backend.namespaces.GetDirectory()
	for _, prefix := range slices.Concat(found...) {
		if _, id, isValid := keyspace.ParseNamespacePrefix(prefix); isValid && latest.FindNamespaceByID(id) == nil {
			unnamed = append(unnamed, &cutlinev1.Namespace{Prefix: prefix, Region: latest.ResolveRule(prefix).Region})
		}
	}
	return unnamed
}

// listNamespacePrefixes reads one row of each namespace in keys, and omits the deleted ones.
func listNamespacePrefixes(ctx context.Context, backend *storeBackend, keys keyspace.Range) (prefixes [][]byte, _ error) {
	for len(keys.Start) > 0 && !keys.IsEmpty() {
		list := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: keys.Start, End: keys.End, Limit: 1}
		result, err := executeUnguarded(ctx, backend, list)
		if err != nil {
			return prefixes, err
		}
		keys.Start = result.NextKey
		if len(result.Rows) == 0 {
			continue
		}
		prefix := keyspace.FindNamespacePrefix(result.Rows[0].Key)
		if prefix == nil {
			continue
		}
		keys.Start = keyspace.NewPrefixRange(prefix).End
		isDestroyed, err := (&namespaceRows{backend: backend, target: namespace.Target{Prefix: prefix}}).isDestroyed(ctx)
		if err != nil {
			return prefixes, err
		}
		if !isDestroyed {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes, nil
}
