package stream

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

func TestSessionCopiesOnlyResultsThatItWouldNotReplace(t *testing.T) {
	encoded, err := (&cutlinev1.Result{Revision: 5, Row: &cutlinev1.Row{Value: []byte("value")}}).MarshalVT()
	checkSuccess(t, err)
	for name, prepareSession := range map[string]func(*session){
		"ordinary": nil,
		"revoked":  func(s *session) { s.revokedRequestNumber = s.window.receivedCount },
		"full":     func(s *session) { s.responses.setSize(MaxUnsentBytes) },
		"node full": func(s *session) {
			s.responses.setSize(accountStepBytes)
			s.responses.account.AddBytes(flow.MaxClientBytes)
		},
	} {
		f := newFixture(t)
		opened := f.openSession(nil)
		opened.sendGets(1, 0)
		if prepareSession != nil {
			prepareSession(opened.session)
		}
		isCopied := opened.FinishEncoded(f.running[0].caller.Tag, 7, encoded)
		if isCopied != (prepareSession == nil) || isCopied != (opened.runningCount == 0) {
			t.Fatalf("%s: FinishEncoded returned %t, and runningCount is %d", name, isCopied, opened.runningCount)
		}
		if !isCopied {
			continue
		}
		f.runTurn(0)
		if result := opened.decodeLastResponse().Results[0]; result.Id != 7 || string(result.Row.Value) != "value" {
			t.Errorf("the result is {%v}; expected the row with ID 7", result)
		}
	}
}
