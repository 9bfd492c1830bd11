package feed

// During its upgrade from v0.3, a cluster has issued changesToken for as_reported too, and consumers store tokens. Both
// views of a cut are equal until a prefix is declared.

// getDefaultViewCodec returns the codec of f for changesToken. It requires that f has no partition.
func (f *ChangeFeed) getDefaultViewCodec() tokenCodec {
	tokens := newTokenCodec(changesToken, f.state.hub.config.GetDirectory(), f.keys)
	tokens.legacyRestoredAt = f.tokens.legacyRestoredAt
	return tokens
}

// selectResumeCodec returns the codec that decodes token.
func (f *ChangeFeed) selectResumeCodec(token []byte) tokenCodec {
	if f.asReported && f.partition == nil && len(f.state.hub.config.GetDirectory().ListCrossCellKeys()) == 0 {
		tokens := f.getDefaultViewCodec()
		if inner, _ := tokens.splitSuffix(token, legacyRestoreTimeSuffix); tokens.hasValidChecksum(inner) {
			return tokens
		}
	}
	return f.tokens
}
