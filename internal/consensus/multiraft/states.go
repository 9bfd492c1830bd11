package multiraft

import (
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// A replica has three states: what it stores, whether it may take part in its group, and its role in the term. One
// function changes each, on the loop of the group, and panics on an invalid transition. Any goroutine may read them.

// storageState tells whether a replica has a Machine, and what that is built from. The replica keeps its log and its
// votes in every state.
type storageState uint32

const (
	// In storageAbsent the replica has no usable checkpoint, and must copy one.
	storageAbsent storageState = iota
	// In storageAwaitingBranch it is a first replica of a child, whose log continues the split. It gets its Machine
	// from its parent, or copies a checkpoint.
	storageAwaitingBranch
	// In storageUnloaded it has a checkpoint of its own, and no Machine yet.
	storageUnloaded
	// In storageLoaded its Machine runs on that checkpoint.
	storageLoaded
	// In storageCorrupt a file of that checkpoint is corrupt. A DegradableMachine runs until a copy replaces it.
	storageCorrupt
	// In storageBranch its Machine was derived from that of its parent, and has written no checkpoint yet.
	storageBranch
	// storageCorruptBranch is storageBranch with a corrupt file.
	storageCorruptBranch
)

// storageStates holds the name of each storageState, and the states that may follow it.
var storageStates = [...]struct {
	name       string
	successors []storageState
}{
	storageAbsent:         {"absent", []storageState{storageAwaitingBranch, storageUnloaded}},
	storageAwaitingBranch: {"awaiting a branch", []storageState{storageBranch, storageUnloaded}},
	storageUnloaded:       {"unloaded", []storageState{storageAbsent, storageLoaded}},
	storageLoaded:         {"loaded", []storageState{storageCorrupt, storageUnloaded}},
	storageCorrupt:        {"corrupt", []storageState{storageAbsent}},
	storageBranch:         {"branch", []storageState{storageAbsent, storageCorruptBranch, storageLoaded}},
	storageCorruptBranch:  {"corrupt branch", []storageState{storageAbsent, storageCorrupt}},
}

func (s storageState) String() string { return storageStates[s].name }

func (s storageState) hasMachine() bool { return s >= storageLoaded }

func (s storageState) isBranch() bool { return s == storageBranch || s == storageCorruptBranch }

// hasIntactStore reports whether the replica has files, none of which is known to be corrupt.
func (s storageState) hasIntactStore() bool {
	return s == storageUnloaded || s == storageLoaded || s == storageBranch
}

// getInitialStorageState returns the state of a replica that starts from image.
func (h *Host) getInitialStorageState(image *replicaImage) storageState {
	switch {
	case image.storeNumber != 0:
		return storageUnloaded
	case image.id == h.getChildReplicaID() && image.base.Index == 1:
		return storageAwaitingBranch
	default:
		return storageAbsent
	}
}

func (g *Group) getStorageState() storageState { return storageState(g.storageState.Load()) }

// setStorageState enters next, in which the replica has machine. It is the only writer of Group.machine.
func (g *Group) setStorageState(next storageState, machine Machine) {
	current := g.getStorageState()
	isValid := next == current || slices.Contains(storageStates[current].successors, next)
	if !isValid || next.hasMachine() != (machine != nil) {
		panic(fmt.Sprintf("group %d: invalid storage transition from %v to %v with a Machine of type %T",
			g.id, current, next, machine))
	}
	g.machine = machine
	g.storageState.Store(uint32(next))
}

// markStoreCorrupt records that the replica's own files are damaged or gone.
func (g *Group) markStoreCorrupt() {
	switch g.getStorageState() {
	case storageUnloaded:
		g.setStorageState(storageAbsent, nil)
	case storageLoaded:
		g.setStorageState(storageCorrupt, g.machine)
	case storageBranch:
		g.setStorageState(storageCorruptBranch, g.machine)
	}
}

// admissionState tells whether a replica may vote, acknowledge and answer (admission.go).
type admissionState uint32

const (
	// In admissionPending the replica waits for its peers to verify its disk, as after each start.
	admissionPending admissionState = iota
	admissionGranted
	// admissionRevoked follows a fence. The replica is admitted again only as the source of a later epoch.
	admissionRevoked
	// admissionDeleted is final: a tombstone has replaced the replica.
	admissionDeleted
)

// admissionStates holds the name of each admissionState, and the states that may follow it.
var admissionStates = [...]struct {
	name       string
	successors []admissionState
}{
	admissionPending: {"pending", []admissionState{admissionGranted, admissionRevoked, admissionDeleted}},
	admissionGranted: {"granted", []admissionState{admissionRevoked, admissionDeleted}},
	admissionRevoked: {"revoked", []admissionState{admissionGranted, admissionRevoked, admissionDeleted}},
	admissionDeleted: {"deleted", nil},
}

func (s admissionState) String() string { return admissionStates[s].name }

func (g *Group) getAdmissionState() admissionState { return admissionState(g.admissionState.Load()) }

func (g *Group) isDeleted() bool { return g.getAdmissionState() == admissionDeleted }

func (g *Group) setAdmissionState(next admissionState) {
	current := g.getAdmissionState()
	if !slices.Contains(admissionStates[current].successors, next) || next == admissionGranted && g.fence.isFenced() {
		panic(fmt.Sprintf("group %d: invalid admission transition of replica %v from %v to %v with isFenced %t",
			g.id, g.replicaID, current, next, g.fence.isFenced()))
	}
	g.admissionState.Store(uint32(next))
	g.host.statusVersion.Add(1)
}

// role is what a replica knows of the leader of its term. The library may pass several roles between two outputs, so
// any role may follow any other. Only roleLeader has preconditions.
type role uint32

const (
	// roleLeaderless includes the candidates.
	roleLeaderless role = iota
	roleFollower
	roleLeader
)

func (g *Group) getRole() role { return role(g.role.Load()) }

// setRole enters the role of a replica whose leader is leader, or unknown if that is 0.
func (g *Group) setRole(leader directory.ReplicaID) {
	next := roleFollower
	switch leader {
	case 0:
		next = roleLeaderless
	case g.replicaID:
		next = roleLeader
		// The vote of this replica for itself must not have violated I10.
		if last := g.getLastEntry(); !g.IsAdmitted() || !g.admission.isElectable(last) {
			panic(fmt.Sprintf("group %d: I10: leader with last entry %+v, admission %v and voteFloor %+v",
				g.id, last, g.getAdmissionState(), g.admission.voteFloor))
		}
	}
	if leader != 0 {
		g.leaderlessAt.Store(0)
	} else {
		g.leaderlessAt.CompareAndSwap(0, max(1, int64(g.host.config.Clock.GetElapsed())))
	}
	g.leader = leader
	g.leaderNode.Store(uint32(leader.GetNode()))
	g.role.Store(uint32(next))
}
