package twophase

import (
	"bytes"
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// reservedKeys holds the records of leases and the rows of etcd namespaces, whose commands do not wait for locks.
var reservedKeys = keyspace.NewPrefixRange([]byte("~cutline/"))

// Part is the conditions and the operations of a transaction in one key group.
type Part struct {
	// Key routes the steps of the part.
	Key     []byte
	Request *cutlinev1.TxnRequest
	group   keyspace.Range
}

// Plan is a transaction that is divided into parts.
type Plan struct {
	// Parts[0] is the home.
	Parts []Part
	// PartIndexes has the index of the part of each operation of a branch.
	PartIndexes [BranchCount][]byte
}

// GetKeys returns the keys of access.
func GetKeys(access cutlinev1.TxnAccess) keyspace.Range {
	if len(access.End) == 0 {
		return keyspace.NewKeyRange(access.Key)
	}
	return keyspace.Range{Start: access.Key, End: access.End}
}

// SpansGroups reports whether accesses, which is not empty, start in more than one of groups.
func SpansGroups(groups keyspace.KeyGroups, accesses []cutlinev1.TxnAccess) bool {
	firstKey := accesses[0].Key
	prefix := groups.FindGroupPrefix(firstKey)
	return slices.ContainsFunc(accesses[1:], func(access cutlinev1.TxnAccess) bool {
		if prefix == nil {
			return !bytes.Equal(access.Key, firstKey)
		}
		return !bytes.HasPrefix(access.Key, prefix)
	})
}

// NewUndividedPlan returns the plan whose only part is request, at homeKey.
func NewUndividedPlan(request *cutlinev1.TxnRequest, homeKey []byte) *Plan {
	plan := &Plan{Parts: []Part{{Key: homeKey, Request: request}}}
	for branch := range BranchCount {
		plan.PartIndexes[branch] = make([]byte, len(branch.ListOperations(request)))
	}
	return plan
}

// DivideRequest makes p the plan of the valid request, which it aliases, and reuses the memory of p. homeKey is one of
// the keys of request. The error completes a sentence about a transaction that spans key groups.
func (p *Plan) DivideRequest(groups keyspace.KeyGroups, request *cutlinev1.TxnRequest, homeKey []byte) error {
	p.removeParts()
	home := p.addPart(groups, homeKey)
	home.FenceLease = request.FenceLease
	home.LeaseChecks = request.LeaseChecks
	for _, condition := range request.Conditions {
		index, err := p.addAccess(groups, cutlinev1.TxnAccess{Key: condition.Key, End: condition.End})
		if err != nil {
			return err
		}
		part := p.Parts[index].Request
		part.Conditions = append(part.Conditions, condition)
	}
	for branch := range BranchCount {
		for _, operation := range branch.ListOperations(request) {
			if err := p.addOperation(groups, branch, operation); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeParts keeps the emptied requests for addPart. They retain no memory of the divided request.
func (p *Plan) removeParts() {
	for index, part := range p.Parts {
		request := part.Request
		clear(request.Conditions)
		clear(request.Success)
		clear(request.Failure)
		*request = cutlinev1.TxnRequest{
			Conditions: request.Conditions[:0], Success: request.Success[:0], Failure: request.Failure[:0],
		}
		p.Parts[index] = Part{Request: request}
	}
	p.Parts = p.Parts[:0]
	for branch := range BranchCount {
		p.PartIndexes[branch] = p.PartIndexes[branch][:0]
	}
}

// addPart returns the empty request of a new part for the group of key.
func (p *Plan) addPart(groups keyspace.KeyGroups, key []byte) *cutlinev1.TxnRequest {
	p.Parts = slices.Grow(p.Parts, 1)[:len(p.Parts)+1]
	added := &p.Parts[len(p.Parts)-1]
	if added.Request == nil {
		added.Request = new(cutlinev1.TxnRequest)
	}
	added.Key = key
	added.group = groups.FindGroup(key)
	return added.Request
}

func (p *Plan) addOperation(groups keyspace.KeyGroups, branch Branch, operation *cutlinev1.TxnOperation) error {
	if operation.GetTxn() != nil {
		return fmt.Errorf("operation %d is a nested transaction, which needs one key group", len(p.PartIndexes[branch]))
	}
	index, err := p.addAccess(groups, operation.GetAccess())
	if err != nil {
		return err
	}
	put := operation.GetPut()
	if put.GetSourceRevision() != 0 || put.HasRestoreFields() {
		return fmt.Errorf("the put of key %.100q restores a row, which needs one key group", put.Key)
	}
	if put.GetLease() != 0 && index != 0 {
		return fmt.Errorf("key %.100q gets a lease, which only keys in the group of the home key %.100q can",
			put.Key, p.Parts[0].Key)
	}
	part := p.Parts[index].Request
	if branch == SuccessBranch {
		part.Success = append(part.Success, operation)
	} else {
		part.Failure = append(part.Failure, operation)
	}
	p.PartIndexes[branch] = append(p.PartIndexes[branch], byte(index))
	return nil
}

// addAccess returns the index of the part of access, which it adds if necessary.
func (p *Plan) addAccess(groups keyspace.KeyGroups, access cutlinev1.TxnAccess) (int, error) {
	index := slices.IndexFunc(p.Parts, func(part Part) bool { return part.group.Contains(access.Key) })
	if index < 0 {
		if len(p.Parts) == cutlinev1.MaxTxnGroups {
			return 0, fmt.Errorf("the limit is %d key groups", cutlinev1.MaxTxnGroups)
		}
		index = len(p.Parts)
		p.addPart(groups, access.Key)
	}
	group := p.Parts[index].group
	if group.Overlaps(reservedKeys) {
		return 0, fmt.Errorf("the group of key %.100q has reserved keys with the prefix %q", access.Key, reservedKeys.Start)
	}
	if len(access.End) > 0 && len(group.End) > 0 && bytes.Compare(access.End, group.End) > 0 {
		return 0, fmt.Errorf("the range [%.100q, %.100q) must be within one key group", access.Key, access.End)
	}
	return index, nil
}
