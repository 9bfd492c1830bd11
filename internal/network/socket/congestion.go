package socket

// RegionalTuner is a Stream whose congestion control can be replaced: a Conn on Linux.
type RegionalTuner interface {
	// TuneForRegion selects a congestion control that keeps its rate when the round trip rises far above its minimum.
	TuneForRegion()
}
