package lease

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// A cell tracks only the first acquisition of a lease by itself, because most later conditional puts are no locks. Once a lease
// has another acquisition, or if it is older than directory.FeatureLevelExtendedState, its ID does not say which one a fence means.
// The revision of the token does, and ActionVerifyToken makes a cell track that acquisition before the token is accepted.

const (
	// maxVerifiedRevisions bounds Lease.VerifiedRevisions. Applying an attachment depends on it.
	maxVerifiedRevisions = 16
	// severalKeysHash is below the hash of every key.
	severalKeysHash = 1
)

// ApplyTracking executes the fields of an attachment that need directory.FeatureLevelExtendedState, and reports whether that
// has changed l. It precedes AddExactKey.
func (l *Lease) ApplyTracking(arguments *Arguments) (hasChanged bool) {
	if !arguments.TracksLocks {
		return false
	}
	if len(l.encodedRanges) == 0 {
		l.HasOnlyTrackedAcquisition, hasChanged = true, true
	}
	if arguments.HasUntrackedKey && l.MayAcceptTokenWithoutRevision() {
		l.HasOnlyTrackedAcquisition, l.FirstLossRevision, l.HasAttachedKey, hasChanged = false, 0, true, true
	}
	if arguments.IsAcquisition && l.HasOnlyTrackedAcquisition && l.acquiredKeyHash != severalKeysHash {
		switch hash := max(xxh3.Hash(arguments.Key), severalKeysHash+1); l.acquiredKeyHash {
		case hash:
		case 0:
			l.acquiredKeyHash, hasChanged = hash, true
		default:
			l.acquiredKeyHash, hasChanged = severalKeysHash, true
		}
	}
	if arguments.HasJointAcquisition && !l.HasJointAcquisition {
		l.HasJointAcquisition, hasChanged = true, true
	}
	// A token that precedes all untracked acquisitions names none of them.
	isFirstToken := l.HasOnlyTrackedAcquisition && len(l.VerifiedRevisions) == 0 && arguments.TokenRevision != 0
	if (arguments.IsTokenVerified || isFirstToken) && !slices.Contains(l.VerifiedRevisions, arguments.TokenRevision) {
		revisions := append(l.VerifiedRevisions, arguments.TokenRevision)
		l.VerifiedRevisions, hasChanged = revisions[max(len(revisions)-maxVerifiedRevisions, 0):], true
	}
	return hasChanged
}

// HasOneAcquiredKey reports whether all acquisitions that l has attempted are known to have had the same key.
func (l *Lease) HasOneAcquiredKey() bool {
	return l.HasOnlyTrackedAcquisition && l.acquiredKeyHash > severalKeysHash
}

// MayAcceptTokenWithoutRevision reports whether l has to learn of an untracked acquisition before that commits.
func (l *Lease) MayAcceptTokenWithoutRevision() bool {
	return l.HasOnlyTrackedAcquisition || !l.HasAttachedKey
}

// TokenStatus is what a lease knows about the acquisition that a fencing token names.
type TokenStatus int

const (
	// TokenTracked means that a cell tracks the acquisition.
	TokenTracked TokenStatus = iota
	// TokenUnverified means that only ActionVerifyToken can tell.
	TokenUnverified
	// TokenAmbiguous means that the token has no revision, and may name an acquisition that no cell tracks or that has ended.
	TokenAmbiguous
)

// ClassifyToken takes the revision of a token of l, or 0, and that of the grant of l.
func (l *Lease) ClassifyToken(tokenRevision, grantRevision int64) TokenStatus {
	// These fields show that a release from directory.FeatureLevelStrictApply on has seen no second acquisition.
	hasOneAcquisition := l.FirstKeyRevision > grantRevision && !l.HasAttachedKey && l.LockRevision == 0
	switch {
	case l.HasOnlyTrackedAcquisition:
		return TokenTracked
	case tokenRevision == 0 && !hasOneAcquisition:
		return TokenAmbiguous
	case slices.Contains(l.VerifiedRevisions, tokenRevision):
		return TokenTracked
	default:
		return TokenUnverified
	}
}
