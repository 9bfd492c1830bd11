package cell

import (
	"bytes"
	"math"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/codec"
)

// CommandSetKeyGroups replaces the key groups of a cell by those in its value, if they are
// newer. It is no type of the API, so only a leader can propose it.
const CommandSetKeyGroups cutlinev1.OperationType = 13

// NewKeyGroupsOperation returns the write that makes groups take effect in a cell.
func NewKeyGroupsOperation(groups keyspace.KeyGroups) *cutlinev1.Operation {
	return &cutlinev1.Operation{Type: CommandSetKeyGroups, Value: groups.AppendEncoding(nil), Deadline: math.MaxInt64}
}

// GetKeyGroups returns the declarations that are in effect in the cell.
func (c *Cell) GetKeyGroups() keyspace.KeyGroups { return c.keyGroups }

// checkKeyGroups fails reader unless encoded is the value of a CommandSetKeyGroups.
func checkKeyGroups(reader *codec.Reader, encoded []byte) {
	groups := codec.NewReader(encoded)
	if keyspace.ReadKeyGroups(groups); groups.Finish() != nil {
		reader.Fail()
	}
}

// applyKeyGroups is idempotent, so it stores no result.
func (c *Cell) applyKeyGroups(write *command) Outcome {
	if groups := keyspace.ReadKeyGroups(codec.NewReader(write.value)); groups.Version > c.keyGroups.Version {
		c.keyGroups = groups
	}
	return Outcome{revision: c.revision}
}

// checkKeyGroup fails unless the group of key holds all accesses. The result does not depend
// on the boundaries of the cell, except during a declaration that is going to fail.
func (c *Cell) checkKeyGroup(key []byte, accesses []cutlinev1.TxnAccess) *cutlinev1.Error {
	prefix := c.keyGroups.FindGroupPrefix(key)
	needsRanges := slices.ContainsFunc(accesses, func(access cutlinev1.TxnAccess) bool {
		isInGroup := bytes.Equal(access.Key, key) || prefix != nil && bytes.HasPrefix(access.Key, prefix)
		return len(access.End) > 0 || !isInGroup || !c.keys.Contains(access.Key)
	})
	if !needsRanges {
		return nil
	}
	group := c.keyGroups.FindGroup(key)
	for _, access := range accesses {
		keys := keyspace.Range{Start: access.Key, End: access.End}
		if len(access.End) == 0 {
			keys = keyspace.NewKeyRange(access.Key)
		}
		switch {
		case keys.IsEmpty():
		case !group.Intersect(keys).Equal(keys):
			return c.newKeyGroupError(key, access)
		case !c.keys.Intersect(keys).Equal(keys):
			return newInvalidError(dividedGroupMessage+"%v is not in effect, because a boundary between cells lies inside it", group)
		}
	}
	return nil
}

// One of these starts each error of checkKeyGroup. Released checkpoints store those, so they have no reason.
const (
	keyGroupMessage     = "transaction spans key groups: "
	dividedGroupMessage = "the key group "
)

// IsKeyGroupError reports whether a cell has refused a transaction with failure because of its key groups.
func IsKeyGroupError(failure *cutlinev1.Error) bool {
	return failure.Code == cutlinev1.ErrorCode_ERROR_CODE_INVALID &&
		(strings.HasPrefix(failure.Message, keyGroupMessage) || strings.HasPrefix(failure.Message, dividedGroupMessage))
}

func (c *Cell) newKeyGroupError(key []byte, outside cutlinev1.TxnAccess) *cutlinev1.Error {
	failure := newInvalidError(keyGroupMessage+"key %q", outside.Key)
	if len(outside.End) > 0 {
		failure = newInvalidError(keyGroupMessage+"range [%q, %q)", outside.Key, outside.End)
	}
	if prefix := c.keyGroups.FindGroupPrefix(key); prefix != nil {
		return newInvalidError("%s is not within the group %q", failure.Message, prefix)
	}
	return newInvalidError("%s shares no declared group with key %q; declare groups with `cutline rule set PREFIX --group-depth N`", failure.Message, key)
}

// describeCell returns the result of a DESCRIBE_CELL.
func (c *Cell) describeCell(requested keyspace.Range, buffer *ResultBuffer) *cutlinev1.Result {
	result := buffer.startResult(c.revision)
	result.NextKey, result.Counter = c.keys.End, int64(c.keyGroups.Version)
	if !c.HasIntents() {
		return result
	}
	if intent := c.commits.FindOldestWriter(requested); intent != nil {
		result.Row = &cutlinev1.Row{Revision: intent.Revision}
	}
	return result
}
