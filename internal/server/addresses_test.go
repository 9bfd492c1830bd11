package server

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestRunningFeatureLevelIsLowestOfOtherMembers(t *testing.T) {
	describeMember := func(clusterID, diskID string, level directory.FeatureLevel) *cutlinev1.DescribeNodeResponse {
		return &cutlinev1.DescribeNodeResponse{ClusterId: clusterID, Identity: &cutlinev1.NodeIdentity{DiskId: diskID, FeatureLevel: uint32(level)}}
	}
	const earlier, supported = directory.MinPeerFeatureLevel, directory.SupportedFeatureLevel
	self, foreign := describeMember("own", "self", supported), describeMember("other", "foreign", earlier)
	upgraded, pending := describeMember("own", "upgraded", supported), describeMember("own", "pending", earlier)
	asking := &enrollment{diskID: "self", first: &directory.Directory{ClusterID: "own"}}
	for expected, descriptions := range map[directory.FeatureLevel][]*cutlinev1.DescribeNodeResponse{
		0: {nil, self, foreign}, supported: {self, foreign, upgraded}, earlier: {upgraded, pending},
	} {
		if actual := asking.findLowestFeatureLevel(descriptions); actual != expected {
			t.Errorf("the level of %v is %d; expected %d", descriptions, actual, expected)
		}
	}
}
