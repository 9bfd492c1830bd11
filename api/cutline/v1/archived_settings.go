package cutlinev1

// ArchivedSettings holds the responses with which a cluster described its settings at an archived time. It is no message.
type ArchivedSettings struct {
	Settings   *GetSettingsResponse
	Access     *ListAccessResponse
	Namespaces []*Namespace
	Restore    *RestoreStatus
	// Boundaries holds the first key of each cell but the first.
	Boundaries [][]byte
}
