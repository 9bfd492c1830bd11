package socket

// GetUndeliveredBytes returns the size of the output of stream that the peer has not acknowledged. Except for a
// Conn on Linux, that is only the output which the socket has not accepted.
func GetUndeliveredBytes(stream Stream) int {
	byteCount := stream.GetUnsentBytes()
	if queue, hasQueue := stream.(interface{ getSendQueueBytes() int }); hasQueue {
		byteCount += queue.getSendQueueBytes()
	}
	return byteCount
}
