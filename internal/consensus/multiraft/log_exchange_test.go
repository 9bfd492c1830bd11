package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/muralto/cutline/internal/platform/executor"
)

// taskCounter counts the posted tasks of a loop, and runs none.
type taskCounter struct {
	executor.Loop
	taskCount int
}

func (c *taskCounter) Post(func()) { c.taskCount++ }

// runTurn runs the commands of a read script in one turn, and then lets stepDuration pass.
func (s *readScript) runTurn(t *testing.T, commands ...string) {
	s.confirmer.port.GetLoop().Post(func() {
		for _, line := range commands {
			command, arguments, err := datadriven.ParseLine(line)
			if err != nil {
				t.Fatal(err)
			}
			s.runCommand(scriptArguments{TestData: &datadriven.TestData{Cmd: command, CmdArgs: arguments}, t: t})
		}
	})
	s.scheduler.RunFor(stepDuration)
}

// The second read has round 3, and waits for entry 6, which only follower 3 has. The leader is replica 2.
func TestLogExchangeNeedsSilentOrResignedLeader(t *testing.T) {
	const followerReply = "reply from=3 sample=6"
	for _, test := range []struct {
		name          string
		hedgeDelay    time.Duration
		commands      []string
		expectedCount int
	}{
		{"silent leader", 0, []string{followerReply}, 1},
		{"resigned leader", 0, []string{"reply from=2 round=3", followerReply}, 1},
		{"leader that answers an earlier read", 0, []string{"reply from=2 round=1 read-index=5", followerReply}, 0},
		{"leader that has answered the read", 0, []string{"reply from=2 round=3 read-index=6", followerReply}, 0},
		{"read that is not overdue", time.Second, []string{"reply from=2 round=3", followerReply}, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newReadScript(formatSamples)
			exchanges := &taskCounter{Loop: s.group.loop.executor}
			s.group.loop.executor = exchanges
			s.runTurn(t, "publish leader=2 voters=(1,2,3) sample=5", "apply index=5", "read name=first")
			s.runTurn(t, "reply from=3 sample=5")
			s.runTurn(t, "read name=second")
			s.confirmer.prober.hedgeDelay += test.hedgeDelay
			s.runTurn(t, test.commands...)
			if len(s.confirmer.reads) != 1 || s.confirmer.reads[0].index != 6 {
				t.Fatalf("the waiting reads are %+v; expected one that waits for index 6", s.confirmer.reads)
			}
			if exchanges.taskCount != test.expectedCount {
				t.Errorf("%d log exchanges have started; expected %d", exchanges.taskCount, test.expectedCount)
			}
		})
	}
}
