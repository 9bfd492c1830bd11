package tests

import (
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker/recorder"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestCheckDeletesPinsAfterRecoveryTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	config := recorder.Config{Endpoints: c.ListEndpoints(), RecoveryTimeout: 10 * time.Second}
	run, err := recorder.Start(t.Context(), config)
	requireNoError(t, err)
	var name string
	waitUntil(t, "the recorder has created a pin", func() error {
		pins, err := c.client.ListPins(t.Context())
		for _, pin := range pins {
			if strings.HasPrefix(pin.Name, run.GetTag()) {
				name = pin.Name
				return nil
			}
		}
		return cmp.Or(err, errors.New("no pin has the tag of the run"))
	})
	c.killNodes(c.listNames()[1])
	if history := run.Finish(t.Context()); len(history.Failures) == 0 {
		t.Fatal("the history has no failure, expected that of the recovery timeout")
	}
	remainingPins, err := c.client.ListPins(t.Context())
	requireNoError(t, err)
	for _, pin := range remainingPins {
		if pin.Name == name {
			t.Errorf("the pin %q remains", pin.Name)
		}
	}
}
