package root

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// answerIntervalPerCell is about eight times the CPU time that the encoding of a directory takes for each cell.
	answerIntervalPerCell = 20 * time.Microsecond
	// maxAnswerInterval is far below the timeout of an attempt.
	maxAnswerInterval = 250 * time.Millisecond
)

// directoryAnswers holds the applied changes whose response is the whole directory. The changes of one interval share
// an encoding. With one for each, a burst of changes would saturate a small leader, and delay its cuts
// (journal/changes-and-cuts.md). It belongs to the loop of the root group.
type directoryAnswers struct {
	pending []directoryAnswer
	// dueAt is the earliest elapsed time of the next encoding.
	dueAt time.Duration
}

type directoryAnswer struct {
	request *request
	// rule is state.Result.Rule.
	rule *cutlinev1.Rule
}

// answerWithDirectory finishes the request of answer with the current directory, or with a later one.
func (m *machine) answerWithDirectory(answer directoryAnswer) {
	answers := &m.directoryAnswers
	answers.pending = append(answers.pending, answer)
	switch delay := answers.dueAt - m.getElapsed(); {
	case len(answers.pending) > 1:
	case delay > 0:
		m.group.GetLoop().PostAfter(delay, m.sendDirectoryAnswers)
	default:
		m.sendDirectoryAnswers()
	}
}

func (m *machine) sendDirectoryAnswers() {
	pending, encodeDirectory := m.directoryAnswers.pending, m.encodeDirectory
	interval := min(time.Duration(len(m.state.Directory.Cells))*answerIntervalPerCell, maxAnswerInterval)
	m.directoryAnswers = directoryAnswers{dueAt: m.getElapsed() + interval}
	m.service.config.DirectoryWorkers.Post(func() {
		for _, answer := range pending {
			answer.request.sendBody(prependRule(answer.rule, encodeDirectory()))
		}
	})
}
