package tracing

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// A node reports extraRowCount rows beyond the limit, because a key can lead in the sum without leading on any node.
const extraRowCount = 100

// GetTopLoad adds up the rates of the nodes that received the operations from their clients.
func (s *Service) GetTopLoad(
	request *cutlinev1.GetTopLoadRequest, timeout time.Duration, done func(*cutlinev1.GetTopLoadResponse, error),
) {
	sum := newLoadSum()
	askNodes(s, peer.MethodTopLoad, request, timeout, sum.addResponse, func(unreachableNodes []string, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		response := sum.buildResponse(getLimit(request))
		response.UnreachableNodes = unreachableNodes
		done(response, nil)
	})
}

func (s *Service) measureLocalLoad(request *cutlinev1.GetTopLoadRequest) *cutlinev1.GetTopLoadResponse {
	sum, cluster := newLoadSum(), s.config.GetDirectory()
	for _, recorder := range s.config.Recorders {
		samples, window := recorder.Samples.copySamples(s.sampleBuffer, s.config.Clock.GetElapsed())
		s.sampleBuffer = samples
		for index := range samples {
			if samples[index].matchesFilter(request.Filter, cluster) {
				sum.addSample(&samples[index], window, cluster)
			}
		}
	}
	return sum.buildResponse(getLimit(request) + extraRowCount)
}

// loadSum adds up rates by key and by principal.
type loadSum struct {
	// keys is indexed by the hash of the whole key.
	keys                map[uint64]*cutlinev1.KeyLoad
	principals          map[string]*cutlinev1.PrincipalLoad
	readRate, writeRate float64
}

func newLoadSum() *loadSum {
	return &loadSum{keys: make(map[uint64]*cutlinev1.KeyLoad), principals: make(map[string]*cutlinev1.PrincipalLoad)}
}

func (l *loadSum) addSample(added *sample, window time.Duration, cluster *directory.Directory) {
	load := cutlinev1.KeyLoad{Key: added.getKey(), TruncatedKeyHash: added.keyHash, CellId: uint64(added.Cell)}
	if rate := float64(added.weight) / window.Seconds(); added.isWrite {
		load.WritesPerS = rate
	} else {
		load.ReadsPerS = rate
	}
	l.addKey(&load)
	l.addPrincipal(getPrincipalName(cluster, added.PrincipalID), load.ReadsPerS, load.WritesPerS)
	l.readRate += load.ReadsPerS
	l.writeRate += load.WritesPerS
}

func (l *loadSum) addResponse(response *cutlinev1.GetTopLoadResponse) {
	for _, load := range response.Keys {
		l.addKey(load)
	}
	for _, load := range response.Principals {
		l.addPrincipal(load.Principal, load.ReadsPerS, load.WritesPerS)
	}
	l.readRate += response.ReadsPerS
	l.writeRate += response.WritesPerS
}

// addKey does not retain load.
func (l *loadSum) addKey(load *cutlinev1.KeyLoad) {
	hash := cmp.Or(load.TruncatedKeyHash, xxh3.Hash(load.Key))
	total := l.keys[hash]
	if total == nil {
		total = &cutlinev1.KeyLoad{Key: append([]byte(nil), load.Key...), TruncatedKeyHash: load.TruncatedKeyHash}
		l.keys[hash] = total
	}
	total.CellId = load.CellId
	total.ReadsPerS += load.ReadsPerS
	total.WritesPerS += load.WritesPerS
}

func (l *loadSum) addPrincipal(name string, readRate, writeRate float64) {
	total := l.principals[name]
	if total == nil {
		total = &cutlinev1.PrincipalLoad{Principal: name}
		l.principals[name] = total
	}
	total.ReadsPerS += readRate
	total.WritesPerS += writeRate
}

func (l *loadSum) buildResponse(limit int) *cutlinev1.GetTopLoadResponse {
	keys := slices.SortedFunc(maps.Values(l.keys), func(left, right *cutlinev1.KeyLoad) int {
		return cmp.Or(cmp.Compare(right.ReadsPerS+right.WritesPerS, left.ReadsPerS+left.WritesPerS),
			bytes.Compare(left.Key, right.Key), cmp.Compare(left.TruncatedKeyHash, right.TruncatedKeyHash))
	})
	principals := slices.SortedFunc(maps.Values(l.principals), func(left, right *cutlinev1.PrincipalLoad) int {
		return cmp.Or(cmp.Compare(right.ReadsPerS+right.WritesPerS, left.ReadsPerS+left.WritesPerS),
			strings.Compare(left.Principal, right.Principal))
	})
	return &cutlinev1.GetTopLoadResponse{
		Keys: keys[:min(limit, len(keys))], Principals: principals[:min(limit, len(principals))],
		ReadsPerS: l.readRate, WritesPerS: l.writeRate,
	}
}
