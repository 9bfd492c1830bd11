package writer

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/archive/format"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/platform/clock"
)

type stoppedClock struct{ clock.Clock }

func (stoppedClock) GetElapsed() time.Duration { return 0 }

func TestReplicaBehindChainWritesNoBase(t *testing.T) {
	chain := format.Chain{Through: 100, Tables: make([]format.Table, minDeltaCount)}
	for position, expected := range map[int64]bool{99: false, 100: true} {
		u := upload{
			service: &Service{config: Config{Clock: stoppedClock{}}}, request: new(uploadRequest), dueAt: time.Second,
			HistorySnapshot: replica.HistorySnapshot{Position: position}, open: []format.Chain{chain},
		}
		if u.isBaseDue() != expected {
			t.Errorf("isBaseDue of a chain through 100 at position %d differs from %v", position, expected)
		}
	}
}
