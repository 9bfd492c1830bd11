package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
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

// During an upgrade from v0.3, as-reported feeds have issued the tokens of the default view.
func TestAsReportedFeedResumesFromTokenOfDefaultView(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{Retention: time.Minute}, meanDelay: time.Second}, func(s *scenario) {
		token, err := s.readFirstToken(false, nil)
		s.requireSuccess(err)
		token, err = s.readFirstToken(true, token)
		s.requireSuccess(err)
		_, err = s.readFirstToken(false, token)
		s.require(cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"the default view returned error %v for an as-reported token; expected INVALID", err)
	})
}
