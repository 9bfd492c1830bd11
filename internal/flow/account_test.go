package flow

import (
	"sync"
	"testing"
)

// fillAccount reserves single bytes until one is refused, and returns what account then holds.
func fillAccount(account *Account, rule ShareRule) int64 {
	for isReserved := true; isReserved; {
		isReserved = account.ReserveBytes(1, rule)
	}
	return account.GetHeldBytes()
}

func TestEachShareGetsPartOfWhatOthersLeave(t *testing.T) {
	for name, test := range map[string]struct {
		rule     ShareRule
		expected []int64
	}{
		"half":  {HalfShare, []int64{128, 64, 32}},
		"large": {LargeShare, []int64{223, 28, 4}},
		"whole": {WholeShare, []int64{256, 0}},
	} {
		root := NewAccount(256)
		for owner, expected := range test.expected {
			if actual := fillAccount(root.OpenShare(owner), test.rule); actual != expected || root.OpenShare(owner).GetHeldBytes() != expected {
				t.Errorf("%s: share %d holds %d bytes; expected %d", name, owner, actual, expected)
			}
		}
		if actual := root.GetRefusalCount(); actual != uint64(len(test.expected)) {
			t.Errorf("%s: the root counts %d refusals; expected %d", name, actual, len(test.expected))
		}
	}
}

func TestConcurrentReservationsKeepLimitAndBalance(t *testing.T) {
	const limitBytes = 10_000
	root := NewAccount(limitBytes)
	use := root.NewChild(0, Unlimited)
	shares := make([]*Account, 8)
	var holders sync.WaitGroup
	for index := range shares {
		shares[index] = use.OpenShare(nil)
		holders.Go(func() { fillAccount(shares[index], WholeShare) })
	}
	if holders.Wait(); root.GetHeldBytes() != limitBytes/2 {
		t.Fatalf("the root holds %d bytes; expected %d", root.GetHeldBytes(), limitBytes/2)
	}
	for _, share := range shares {
		share.ResizeReservation(new(int(share.GetHeldBytes())), 0)
	}
	if root.GetHeldBytes() != 0 || use.GetHeldBytes() != 0 {
		t.Fatalf("the root holds %d bytes after all releases", root.GetHeldBytes())
	}
}

func TestUsesFollowFreeMemoryOfNode(t *testing.T) {
	const mebibyte = 1 << 20
	memory := NewNodeMemory()
	for _, step := range []struct {
		processMiB, budgetMiB, dataMiB   int64
		expectedInputMiB, expectedLogMiB int64
		isExceeded                       bool
	}{
		{2000, 1200, 0, 256, 700, false},
		{2000, 1200, 1200, 100, 100, false},
		{1000, 600, 1200, 32, 32, true},
		{4000, 2400, 1200, 256, 800, false},
	} {
		memory.SetLimits(step.processMiB*mebibyte, step.budgetMiB*mebibyte)
		memory.Data.SetHeldBytes(step.dataMiB * mebibyte)
		inputMiB, logMiB := memory.UnaryInput.GetLimitBytes()/mebibyte, memory.RetainedLog.GetLimitBytes()/mebibyte
		if inputMiB != step.expectedInputMiB || logMiB != step.expectedLogMiB || memory.Total.IsExceeded() != step.isExceeded {
			t.Errorf("%+v: the input may take %d MiB, the retained log %d, and %d bytes are free", step, inputMiB, logMiB, memory.Total.GetFreeBytes())
		}
		if actual := memory.StreamInput.GetLimitBytes(); actual != MaxClientBytes {
			t.Errorf("%+v: connections are closed above %d bytes; expected %d", step, actual, MaxClientBytes)
		}
	}
}
