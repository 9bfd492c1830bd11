package feed

import "github.com/muralto/cutline/internal/model/directory"

// A node of v0.3 ignores as_reported, and has only changesToken. Both views of a cut are equal until a prefix is
// declared, which is impossible while such a node runs.

// getDefaultViewCodec returns the codec of f for changesToken. It requires that f has no partition.
func (f *ChangeFeed) getDefaultViewCodec() tokenCodec {
	tokens := newTokenCodec(changesToken, f.state.hub.config.GetDirectory(), f.keys)
	tokens.legacyRestoredAt = f.tokens.legacyRestoredAt
	return tokens
}

// selectResponseCodec returns the codec whose tokens every node of the cluster accepts.
func (f *ChangeFeed) selectResponseCodec() tokenCodec {
	if f.asReported && f.partition == nil && f.state.hub.config.GetDirectory().FeatureLevel < directory.FeatureLevelCrossCellTransactions {
		return f.getDefaultViewCodec()
	}
	return f.tokens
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
