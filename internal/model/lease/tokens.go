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
	// cacheKeyBits keeps the hash of a Token below every revision.
	cacheKeyBits = 48
)

// Token is what a fencing token states about its acquisition.
type Token struct {
	// Revision is 0 if it is unknown.
	Revision int64
	// Key is one of the acquired keys, or empty. Two cells can assign the same revision, so it selects the cell that verifies the token.
	Key []byte
}

// HasKey reports whether t names both the revision and a key of its acquisition.
func (t Token) HasKey() bool { return t.Revision != 0 && len(t.Key) > 0 }

// ComputeCacheKey returns the element of Lease.VerifiedRevisions that stands for t. For a token with a key, that is a hash
// below Lease.AcquisitionRevision, so that HasKeptFirstLock is never true for the hash and false for the revision.
func (t Token) ComputeCacheKey() int64 {
	if !t.HasKey() {
		return t.Revision
	}
	return 1 + int64(xxh3.HashSeed(t.Key, uint64(t.Revision))>>(64-cacheKeyBits))
}

// ApplyTracking executes the fields of an attachment that need directory.FeatureLevelExtendedState, and reports whether that
// has changed l. It precedes AddExactKey. l was granted at grantRevision, and the attachment has revision.
func (l *Lease) ApplyTracking(arguments *Arguments, grantRevision, revision int64) (hasChanged bool) {
	if !arguments.TracksLocks {
		return false
	}
	if l.TrackingRevision == 0 {
		l.TrackingRevision, l.HasOnlyTrackedAcquisition, hasChanged = revision, len(l.encodedRanges) == 0, true
		// These fields show that a release from directory.FeatureLevelStrictApply on has seen no second acquisition.
		l.HasOneEarlierAcquisition = !l.HasOnlyTrackedAcquisition && l.FirstKeyRevision > grantRevision && !l.HasAttachedKey && l.LockRevision == 0
	}
	if arguments.HasUntrackedKey && l.MayAcceptTokenWithoutRevision() {
		l.requireTokenRevision()
		l.HasAttachedKey, hasChanged = true, true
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
	// A token that precedes all untracked acquisitions names none of them.
	isFirstToken := l.HasOnlyTrackedAcquisition && len(l.VerifiedRevisions) == 0 && arguments.TokenRevision != 0 &&
		l.HasKeptFirstLock(arguments.TokenRevision)
	if (l.AcceptsVerification(arguments) || isFirstToken) && !slices.Contains(l.VerifiedRevisions, arguments.TokenRevision) {
		revisions := append(l.VerifiedRevisions, arguments.TokenRevision)
		l.VerifiedRevisions, hasChanged = revisions[max(len(revisions)-maxVerifiedRevisions, 0):], true
	}
	return hasChanged
}

// AcceptsVerification reports whether arguments have a verification that l has not discarded.
func (l *Lease) AcceptsVerification(arguments *Arguments) bool {
	return arguments.IsTokenVerified && arguments.VerificationEpoch == l.VerificationEpoch
}

// discardVerifications changes no lease below directory.FeatureLevelExtendedState.
func (l *Lease) discardVerifications() {
	if l.TrackingRevision != 0 {
		l.VerifiedRevisions = nil
		l.VerificationEpoch++
	}
}

func (l *Lease) requireTokenRevision() {
	l.HasOnlyTrackedAcquisition, l.HasOneEarlierAcquisition, l.FirstLossRevision = false, false, 0
}

// HasKeptFirstLock reports whether l is known to have kept its first lock since tokenRevision, which may be 0.
func (l *Lease) HasKeptFirstLock(tokenRevision int64) bool {
	return !l.HasLostLock && (tokenRevision == 0 || tokenRevision >= l.AcquisitionRevision)
}

// HasOneAcquiredKey reports whether all acquisitions that l has attempted are known to have had the same key.
func (l *Lease) HasOneAcquiredKey() bool {
	return l.HasOnlyTrackedAcquisition && l.acquiredKeyHash > severalKeysHash
}

// MayAcceptTokenWithoutRevision reports whether l has to learn of an untracked acquisition before that commits.
func (l *Lease) MayAcceptTokenWithoutRevision() bool {
	return l.HasOnlyTrackedAcquisition || l.HasOneEarlierAcquisition
}

// TokenStatus is what a lease knows about the acquisition that a fencing token names.
type TokenStatus int

const (
	// TokenTracked means that the token names the first lock, and is valid until the lease loses that.
	TokenTracked TokenStatus = iota
	// TokenCached means that the token is verified, and valid until the lease discards its verifications.
	TokenCached
	// TokenUnverified means that only ActionVerifyToken can tell.
	TokenUnverified
	// TokenAmbiguous means that the token has no revision, and may name an acquisition that no cell tracks or that has ended.
	TokenAmbiguous
)

// ClassifyToken takes a token of l.
func (l *Lease) ClassifyToken(token Token) TokenStatus {
	switch {
	case l.HasOnlyTrackedAcquisition && l.HasKeptFirstLock(token.Revision):
		return TokenTracked
	case token.Revision == 0 && !l.MayAcceptTokenWithoutRevision():
		return TokenAmbiguous
	case slices.Contains(l.VerifiedRevisions, token.ComputeCacheKey()):
		return TokenCached
	default:
		return TokenUnverified
	}
}
