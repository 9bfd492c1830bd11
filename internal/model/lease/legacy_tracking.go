package lease

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/codec"
)

// Up to v0.3, a lease tracked its own locks and tokens. These rules must not change, because released logs replay
// with them. A cell applies them until its first keyed Action.

// The actions on locks of those releases.
const (
	// LegacyActionInvalidateFence is an attachment that sets LegacyTracking.HasLostLock.
	LegacyActionInvalidateFence Action = 1
	// LegacyActionForgetLock is a release that removes the holder of a lock.
	LegacyActionForgetLock Action = 2
	// LegacyActionRestoreFence is an attachment that clears LegacyTracking.HasLostLock.
	LegacyActionRestoreFence Action = 6
	// LegacyActionConfirmKey is an attachment that sets LegacyTracking.HasAttachedKey.
	LegacyActionConfirmKey Action = 7
	// LegacyActionCheckFence is the default attachment, but leaves HasLostLock and HasChosenID to its sender.
	LegacyActionCheckFence Action = 8
	// LegacyActionMarkFenced is a release that lets another lease take the lock of a holder.
	LegacyActionMarkFenced Action = 9
	// LegacyActionConfirmHolder is a release that cancels the takeover of a lock.
	LegacyActionConfirmHolder Action = 10
	// LegacyActionAdoptLock records the oldest key of a lease as its lock (release), or sets Lease.FirstKeyRevision.
	LegacyActionAdoptLock Action = 11
	// LegacyActionVerifyToken is the release that precedes ActionOpenFence.
	LegacyActionVerifyToken Action = 12
	// LegacyActionRevokeTokens precedes ActionInvalidateTokens as an attachment, and ActionCloseFences as a release.
	LegacyActionRevokeTokens Action = 13
)

const (
	maxVerifiedRevisions = 16
	// severalKeysHash is below the hash of every key.
	severalKeysHash = 1
)

// LegacyArguments holds the arguments of the lock tracking. All but the first need directory.FeatureLevelExtendedState.
type LegacyArguments struct {
	// AcquisitionRevision is the result of LegacyActionConfirmHolder (LegacyActionRestoreFence).
	AcquisitionRevision int64
	// TracksLocks enables LegacyTracking.ApplyAttachment, or selects only the tracked locks in a read of keys.
	TracksLocks bool
	// IsAcquisition is set if a condition of the transaction reads the key of the attachment.
	IsAcquisition bool
	// HasUntrackedKey makes every later token of the lease need a verification (attach).
	HasUntrackedKey bool
	// TokenRevision is that of a token (LegacyActionVerifyToken), or its hash (attach).
	TokenRevision int64
	// IsTokenVerified is set if the token was verified after the lease had VerificationEpoch (attach).
	IsTokenVerified   bool
	VerificationEpoch int64
	// HasLostLock is set if the first lock of the lease cannot verify the token (LegacyActionVerifyToken).
	HasLostLock bool
	// TrackingRevision is that of the lease, or 0 if that had no key before it (LegacyActionVerifyToken).
	TrackingRevision int64
}

func (a *LegacyArguments) hasExtendedFields() bool {
	return *a != LegacyArguments{AcquisitionRevision: a.AcquisitionRevision}
}

func (a *LegacyArguments) appendExtendedFields(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(buffer, a.TracksLocks), a.HasUntrackedKey)
	buffer = codec.AppendBool(codec.AppendInt(buffer, a.TokenRevision), a.IsTokenVerified)
	buffer = codec.AppendBool(codec.AppendBool(buffer, a.IsAcquisition), a.HasLostLock)
	return codec.AppendInt(codec.AppendInt(buffer, a.TrackingRevision), a.VerificationEpoch)
}

func (a *LegacyArguments) readExtendedFields(reader *codec.Reader) {
	a.TracksLocks, a.HasUntrackedKey = reader.ReadBool(), reader.ReadBool()
	a.TokenRevision, a.IsTokenVerified = reader.ReadInt(), reader.ReadBool()
	a.IsAcquisition, a.HasLostLock = reader.ReadBool(), reader.ReadBool()
	a.TrackingRevision, a.VerificationEpoch = reader.ReadInt(), reader.ReadInt()
}

// NeedsExtendedState reports whether a has a field that needs directory.FeatureLevelExtendedState.
func (a *Arguments) NeedsExtendedState() bool {
	return a.Legacy.hasExtendedFields() || a.Action >= LegacyActionVerifyToken
}

// IsLegacyLockAction reports whether a is one of the actions above.
func (a Action) IsLegacyLockAction() bool {
	return a == LegacyActionInvalidateFence || a == LegacyActionForgetLock ||
		a >= LegacyActionRestoreFence && a <= LegacyActionRevokeTokens
}

// LegacyTracking is what a lease has recorded about its locks.
type LegacyTracking struct {
	// HasLostLock is set once another lease is taking the first lock, until the cell of that lock confirms its holder.
	HasLostLock bool
	// HasAttachedKey is set once no later key can be the first one.
	HasAttachedKey bool
	// HasOnlyTrackedAcquisition is set while every token is valid without a verification, unless HasLostLock is set.
	HasOnlyTrackedAcquisition bool
	// HasOneEarlierAcquisition replaces HasOnlyTrackedAcquisition in a lease that had a range before TrackingRevision.
	HasOneEarlierAcquisition bool
	// LockKey is the last lock that the lease has lost. It is empty if that is unknown, or if it has lost several.
	LockKey []byte
	// LockRevision is that of the last loss or reacquisition, and FirstLossRevision that of the first loss.
	LockRevision, FirstLossRevision int64
	// AcquisitionRevision is that of the last acquisition that the cell of the lock has confirmed.
	AcquisitionRevision int64
	// acquiredKeyHash is that of the key of all attempted acquisitions, or severalKeysHash if their keys differ.
	acquiredKeyHash uint64
	// TrackingRevision is that of the first attachment with LegacyArguments.TracksLocks.
	TrackingRevision int64
	// VerifiedRevisions holds the hashes of the last verified tokens. VerificationEpoch increases when they are discarded.
	VerifiedRevisions []int64
	VerificationEpoch int64
}

// ApplyAction executes an attachment to stored that records no key, and reports whether that has changed stored.
func (l *LegacyTracking) ApplyAction(arguments *Arguments, stored *Lease) (hasChanged bool) {
	isSameLock := bytes.Equal(arguments.Key, l.LockKey)
	isOutdated := isSameLock && arguments.LockRevision <= l.LockRevision
	switch {
	case arguments.Action == LegacyActionConfirmKey && !l.HasAttachedKey:
		l.HasAttachedKey = true
	case arguments.Action == LegacyActionAdoptLock && stored.FirstKeyRevision == 0:
		stored.FirstKeyRevision = arguments.LockRevision
	case arguments.Action == LegacyActionRestoreFence && l.HasLostLock && isSameLock && !isOutdated:
		l.HasLostLock, l.LockRevision = false, arguments.LockRevision
		l.AcquisitionRevision = max(l.AcquisitionRevision, arguments.Legacy.AcquisitionRevision)
		// A cancelled takeover confirms an acquisition that precedes it.
		if l.AcquisitionRevision > l.FirstLossRevision {
			l.requireTokenRevision()
		}
	case arguments.Action == LegacyActionRevokeTokens:
		l.discardVerifications()
	case arguments.Action == LegacyActionInvalidateFence && !isOutdated:
		l.discardVerifications()
		l.LockKey = arguments.Key
		if l.HasLostLock && !isSameLock {
			l.LockKey = nil
		}
		l.HasLostLock, l.LockRevision = true, arguments.LockRevision
		if l.mayAcceptTokenWithoutRevision() && (l.FirstLossRevision == 0 || arguments.LockRevision < l.FirstLossRevision) {
			l.FirstLossRevision = arguments.LockRevision
		}
	default:
		return false
	}
	return true
}

// ApplyAttachment executes an attachment to stored at revision, before that records its key. It reports whether l has changed.
func (l *LegacyTracking) ApplyAttachment(attachment *Arguments, stored *Lease, grantRevision, revision int64) (hasChanged bool) {
	arguments := &attachment.Legacy
	if !arguments.TracksLocks {
		return false
	}
	if l.TrackingRevision == 0 {
		l.TrackingRevision, l.HasOnlyTrackedAcquisition, hasChanged = revision, len(stored.encodedRanges) == 0, true
		// These fields show that a release from directory.FeatureLevelStrictApply on has seen no second acquisition.
		l.HasOneEarlierAcquisition = !l.HasOnlyTrackedAcquisition && stored.FirstKeyRevision > grantRevision && !l.HasAttachedKey && l.LockRevision == 0
	}
	if arguments.HasUntrackedKey && l.mayAcceptTokenWithoutRevision() {
		l.requireTokenRevision()
		l.HasAttachedKey, hasChanged = true, true
	}
	if arguments.IsAcquisition && l.HasOnlyTrackedAcquisition && l.acquiredKeyHash != severalKeysHash {
		switch hash := max(xxh3.Hash(attachment.Key), severalKeysHash+1); l.acquiredKeyHash {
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
	isVerified := arguments.IsTokenVerified && arguments.VerificationEpoch == l.VerificationEpoch
	if (isVerified || isFirstToken) && !slices.Contains(l.VerifiedRevisions, arguments.TokenRevision) {
		revisions := append(l.VerifiedRevisions, arguments.TokenRevision)
		l.VerifiedRevisions, hasChanged = revisions[max(len(revisions)-maxVerifiedRevisions, 0):], true
	}
	return hasChanged
}

func (l *LegacyTracking) discardVerifications() {
	if l.TrackingRevision != 0 {
		l.VerifiedRevisions = nil
		l.VerificationEpoch++
	}
}

func (l *LegacyTracking) requireTokenRevision() {
	l.HasOnlyTrackedAcquisition = false
	l.HasOneEarlierAcquisition = false
	l.FirstLossRevision = 0
}

// HasKeptFirstLock reports whether the lease is known to have kept its first lock since tokenRevision, which may be 0.
func (l *LegacyTracking) HasKeptFirstLock(tokenRevision int64) bool {
	return !l.HasLostLock && (tokenRevision == 0 || tokenRevision >= l.AcquisitionRevision)
}

func (l *LegacyTracking) mayAcceptTokenWithoutRevision() bool {
	return l.HasOnlyTrackedAcquisition || l.HasOneEarlierAcquisition
}

func (l *LegacyTracking) encodeFlags() uint64 {
	return selectFlag(l.HasLostLock, lostLockFlag) |
		selectFlag(l.LockRevision != 0, lockFlag) |
		selectFlag(l.HasAttachedKey, attachedKeyFlag) |
		selectFlag(l.AcquisitionRevision != 0, acquisitionFlag) |
		selectFlag(l.HasOnlyTrackedAcquisition, trackedAcquisitionFlag) |
		selectFlag(len(l.VerifiedRevisions) > 0, verifiedRevisionsFlag) |
		selectFlag(l.TrackingRevision != 0, trackingFlag)
}

func (l *LegacyTracking) appendEncoding(buffer []byte) []byte {
	if l.LockRevision != 0 {
		buffer = codec.AppendInt(codec.AppendBytes(buffer, l.LockKey), l.LockRevision)
	}
	if l.AcquisitionRevision != 0 {
		buffer = codec.AppendInt(buffer, l.AcquisitionRevision)
	}
	if l.HasOnlyTrackedAcquisition {
		buffer = codec.AppendUint(buffer, l.acquiredKeyHash)
	}
	if l.TrackingRevision != 0 {
		buffer = codec.AppendInt(codec.AppendInt(buffer, l.TrackingRevision), l.VerificationEpoch)
		buffer = codec.AppendBool(codec.AppendInt(buffer, l.FirstLossRevision), l.HasOneEarlierAcquisition)
	}
	if len(l.VerifiedRevisions) > 0 {
		buffer = codec.AppendUint(buffer, uint64(len(l.VerifiedRevisions)))
		for _, revision := range l.VerifiedRevisions {
			buffer = codec.AppendInt(buffer, revision)
		}
	}
	return buffer
}

func (l *LegacyTracking) readFields(reader *codec.Reader, flags uint64) {
	l.HasLostLock = flags&lostLockFlag != 0
	l.HasAttachedKey = flags&attachedKeyFlag != 0
	if flags&lockFlag != 0 {
		l.LockKey, l.LockRevision = reader.ReadBytes(), reader.ReadInt()
	}
	if flags&acquisitionFlag != 0 {
		l.AcquisitionRevision = reader.ReadInt()
	}
	if flags&trackedAcquisitionFlag != 0 {
		l.HasOnlyTrackedAcquisition, l.acquiredKeyHash = true, reader.ReadUint()
	}
	if flags&trackingFlag != 0 {
		l.TrackingRevision, l.VerificationEpoch = reader.ReadInt(), reader.ReadInt()
		l.FirstLossRevision, l.HasOneEarlierAcquisition = reader.ReadInt(), reader.ReadBool()
	}
	if flags&verifiedRevisionsFlag != 0 {
		for range reader.ReadCount() {
			l.VerifiedRevisions = append(l.VerifiedRevisions, reader.ReadInt())
		}
	}
}
