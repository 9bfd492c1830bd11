package directory

// MaxFailedRetryCount bounds the failed retries of one node, and those of one recovery.
const MaxFailedRetryCount = 1024

// FailedRequest identifies a write whose client was told that it has failed its condition.
type FailedRequest struct {
	ID       []byte `json:"id"`
	Deadline int64  `json:"deadline"`
}

// FailedRetry is a FailedRequest with an earlier attempt whose outcome is unknown. Revision is that of the failure.
type FailedRetry struct {
	FailedRequest
	Key      []byte `json:"key"`
	Revision int64  `json:"revision"`
}
