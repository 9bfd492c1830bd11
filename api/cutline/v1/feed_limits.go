package cutlinev1

// MaxWatchCount bounds the open watches of one Watch stream.
const MaxWatchCount = 100_000
