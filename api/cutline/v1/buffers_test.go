package cutlinev1

import "testing"

func TestBufferPoolReturnsRequestedLength(t *testing.T) {
	var pool bufferPool
	for _, length := range []int{1, 2, 3, 1025, 2048, 1024, 2049, maxPooledBytes + 1, maxPooledBytes - 1, maxPooledBytes} {
		buffer := pool.Get(length)
		if len(*buffer) != length || cap(*buffer) >= 2*length {
			t.Fatalf("Get(%d) returned length %d and capacity %d", length, len(*buffer), cap(*buffer))
		}
		pool.Put(buffer)
	}
}
