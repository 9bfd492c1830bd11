package gateway

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

func TestExpiredReadFromBeforeRootRecoveryTriesEveryVoter(t *testing.T) {
	const (
		succeeded = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED
		expired   = cutlinev1.ErrorCode_ERROR_CODE_EXPIRED
	)
	for voterCodes, expected := range map[[3]cutlinev1.ErrorCode]cutlinev1.ErrorCode{
		{expired, expired, succeeded}:     succeeded,
		{succeeded, expired, expired}:     succeeded,
		{unavailable, expired, succeeded}: succeeded,
		{expired, unavailable, succeeded}: succeeded,
		{unavailable, expired, expired}:   unavailable,
		{expired, expired, expired}:       expired,
	} {
		f := newFixture(t, 3, 4)
		f.routes.Load().directory.RootRecovery = &directory.Recovery{LostThrough: 2}
		for index, voter := range f.peers {
			voter.Serve(peer.MethodReadPage, func(_ directory.NodeID, _ []byte, respond func([]byte, error)) {
				if code := voterCodes[index]; code != succeeded {
					respond(nil, cutlinev1.Errorf(code, "scripted failure"))
					return
				}
				respond(encodePage(new(replica.Page)), nil)
			})
		}
		var codes []cutlinev1.ErrorCode
		read := &pageRead{
			gateway:  f.Gateway,
			request:  replica.PageRequest{Position: 1},
			deadline: f.config.Clock.GetElapsed() + 3*time.Second,
			done:     func(_ *replica.Page, err error) { codes = append(codes, cutlinev1.FindError(err).GetCode()) },
		}
		f.config.Loop.Post(read.startAttempt)
		f.scheduler.RunFor(5 * time.Second)
		if !slices.Equal(codes, []cutlinev1.ErrorCode{expected}) {
			t.Errorf("the read ends with %v if the voters answer %v; expected %v", codes, voterCodes, expected)
		}
	}
}
