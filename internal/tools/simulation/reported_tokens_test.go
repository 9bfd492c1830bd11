package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// readFirstToken opens a feed of all keys, and returns the token of its first response.
func (s *scenario) readFirstToken(asReported bool, resumeToken []byte) (token []byte, err error) {
	opened := s.Nodes[0].GetRunning().Feeds.OpenChanges(&cutlinev1.ChangesRequest{AsReported: asReported, ResumeToken: resumeToken})
	defer opened.Close()
	err = Await(s.Cluster, func(done func(error)) {
		opened.ReadNext(func(response *cutlinev1.ChangesResponse, err error) {
			token = response.GetResumeToken()
			done(err)
		})
	})
	return token, err
}

// A node of v0.3 serves each feed in the default view.
func TestAsReportedFeedResumesDuringUpgrade(t *testing.T) {
	options := scenarioOptions{Config: Config{HasInitialFeatureLevel: true, Retention: time.Minute}, meanDelay: time.Second}
	runSeeds(t, options, func(s *scenario) {
		s.upgradeAllNodes(directory.MinPeerFeatureLevel)
		token, err := s.readFirstToken(true, nil)
		s.requireSuccess(err)
		token, err = s.readFirstToken(false, token)
		s.requireSuccess(err)
		s.upgradeAllNodes(directory.SupportedFeatureLevel)
		token, err = s.readFirstToken(true, token)
		s.requireSuccess(err)
		_, err = s.readFirstToken(false, token)
		s.require(cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"the default view returned error %v for an as-reported token; expected INVALID", err)
	})
}
