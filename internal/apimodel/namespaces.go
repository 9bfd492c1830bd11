package apimodel

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// DescribeNamespace returns namespace, which belongs to current, in its public form.
func DescribeNamespace(current *directory.Directory, namespace *directory.Namespace) *cutlinev1.Namespace {
	var source *cutlinev1.EtcdSource
	if namespace.SourceRevision != 0 {
		source = &cutlinev1.EtcdSource{ClusterId: namespace.SourceClusterID, Revision: namespace.SourceRevision}
	}
	cell := &current.Cells[current.FindCellIndex(namespace.GetPrefix())]
	createdAt := max(namespace.CreatedAt, -namespace.CreatedAt)
	return &cutlinev1.Namespace{
		Name:         namespace.Name,
		Region:       current.GetHomeRegion(namespace),
		Prefix:       namespace.GetPrefix(),
		QuotaBytes:   namespace.QuotaBytes,
		State:        cutlinev1.NamespaceState(namespace.State),
		SourcePrefix: namespace.GetSourcePrefix(),
		SourceTime:   namespace.SourceTime,
		IsMoving:     cell.Region != current.GetHomeRegion(namespace),
		LoadedAt:     namespace.LoadedAt,
		CreatedAt:    createdAt,
		WasEmptied:   createdAt < cell.GetEmptiedThrough(),
		EtcdSource:   source,
	}
}
