// Package apimodel converts between the types of internal/model and the messages and errors of the public API.
package apimodel

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// ConvertRange returns the range that keys describes; nil describes every key.
func ConvertRange(keys *cutlinev1.KeyRange) keyspace.Range {
	return keyspace.NewPrefixRange(keys.GetPrefix()).Intersect(keyspace.Range{Start: keys.GetStart(), End: keys.GetEnd()})
}
