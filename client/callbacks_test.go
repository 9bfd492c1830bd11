package client

import (
	"runtime"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestSubmitFromCallbackHasBoundedStack(t *testing.T) {
	const operationCount, maxStackDepth = 50_000, 20_000
	c := newTestClient(t, Config{Endpoints: []string{listenOnLoopback(t).Addr().String()}})
	checkError(t, c.Close(), nil)
	for name, operation := range map[string]*cutlinev1.Operation{
		"refused": {Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("key")},
		"invalid": {},
	} {
		stackDepths := make(chan int, 1)
		callbackCount := 0
		var handleResult func(*cutlinev1.Result)
		handleResult = func(*cutlinev1.Result) {
			if callbackCount++; callbackCount < operationCount {
				c.Submit(operation, 0, handleResult)
				return
			}
			stackDepths <- runtime.Callers(0, make([]uintptr, maxStackDepth))
		}
		c.Submit(operation, 0, handleResult)
		if <-stackDepths == maxStackDepth {
			t.Errorf("the callbacks of %s operations have reached %d stack frames", name, maxStackDepth)
		}
	}
}
