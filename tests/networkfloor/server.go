//go:build linux

package main

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// logBytes is the size at which the log wraps around, like a recycled segment.
const logBytes = 32 << 20

type server struct {
	index          uint8
	peers, clients []*link
	// unsynced and unsyncedBytes are the writes of the current round.
	unsynced      []message
	unsyncedBytes int

	mutex sync.Mutex
	// queued and queuedBytes wait for the next sync, and synced for the next round.
	queued, synced []message
	queuedBytes    int
	syncErr        error
}

func runServer(settings *options) error {
	s := &server{index: uint8(settings.serverIndex), peers: make([]*link, len(settings.servers))}
	log, err := os.CreateTemp(settings.directory, "networkfloor")
	if err != nil {
		return err
	}
	_, err = log.Write(make([]byte, logBytes))
	if err = errors.Join(err, log.Sync(), os.Remove(log.Name()), s.connectLinks(settings)); err != nil {
		return err
	}
	syncRequests := make(chan struct{}, 1)
	go s.syncWrites(log, syncRequests)
	links := slices.DeleteFunc(slices.Concat(s.clients, s.peers), func(l *link) bool { return l == nil })
	settings.runRounds(func(time.Duration) {
		for index, source := range links {
			source.readMessages(func(m message) { s.handleMessage(m, index) })
		}
		s.mutex.Lock()
		for _, m := range s.synced {
			s.peers[m.leader].addMessage(m, stageConfirmed, headerBytes)
		}
		s.queued, s.queuedBytes, s.synced = append(s.queued, s.unsynced...), s.queuedBytes+s.unsyncedBytes, s.synced[:0]
		s.mutex.Unlock()
		if s.unsyncedBytes > 0 && len(syncRequests) == 0 {
			syncRequests <- struct{}{}
		}
		s.unsynced, s.unsyncedBytes = s.unsynced[:0], 0
		for _, destination := range links {
			destination.writeOutput()
		}
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.syncErr
}

// connectLinks dials the servers with a lower index, and accepts connections until the start.
func (s *server) connectLinks(settings *options) error {
	_, port, err := net.SplitHostPort(settings.servers[s.index])
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		return err
	}
	time.AfterFunc(time.Until(settings.startAt), func() { _ = listener.Close() }) // This ends Accept.
	for index := range s.index {
		if s.peers[index], err = dialLink(settings.servers[index], s.index, settings.startAt); err != nil {
			return err
		}
	}
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		var id [1]byte
		_, readErr := io.ReadFull(connection, id[:])
		accepted, err := takeLink(connection)
		if err = errors.Join(err, readErr); err != nil {
			return err
		} else if id[0] == clientID {
			s.clients = append(s.clients, accepted)
		} else {
			s.peers[id[0]] = accepted
		}
	}
	if slices.Contains(s.peers[s.index+1:], nil) {
		return errors.New("a server has not connected before -start-at")
	}
	return nil
}

// handleMessage takes the index of the link, which is that of the client in stageGateway.
func (s *server) handleMessage(m message, linkIndex int) {
	switch {
	case m.stage == stageGateway && m.leader != s.index:
		m.clientIndex = uint16(linkIndex)
		s.peers[m.leader].addMessage(m, stageLeader, m.getRequestBytes())
	case m.stage == stageGateway:
		m.clientIndex = uint16(linkIndex)
		s.askFollowers(m)
	case m.stage == stageLeader:
		s.askFollowers(m)
	case m.stage == stageFollower && !m.isWrite:
		s.peers[m.leader].addMessage(m, stageConfirmed, headerBytes)
	case m.stage == stageFollower:
		s.unsynced, s.unsyncedBytes = append(s.unsynced, m), s.unsyncedBytes+writeRequestBytes
	case m.stage == stageCopy:
		s.unsyncedBytes += writeRequestBytes
	case m.gateway == s.index:
		s.clients[m.clientIndex].addMessage(m, stageResponse, m.getResponseBytes())
	default:
		s.peers[m.gateway].addMessage(m, stageResponse, m.getResponseBytes())
	}
}

func (s *server) askFollowers(m message) {
	if !m.isWrite {
		s.peers[m.follower].addMessage(m, stageFollower, headerBytes)
		return
	}
	other := (int(m.follower) + 1) % len(s.peers)
	if other == int(s.index) {
		other = (other + 1) % len(s.peers)
	}
	s.peers[m.follower].addMessage(m, stageFollower, writeRequestBytes)
	s.peers[other].addMessage(m, stageCopy, writeRequestBytes)
	s.unsyncedBytes += writeRequestBytes
}

func (s *server) syncWrites(log *os.File, syncRequests <-chan struct{}) {
	content, offset := make([]byte, logBytes), 0
	for range syncRequests {
		s.mutex.Lock()
		batch, sizeBytes := s.queued, min(s.queuedBytes, logBytes)
		s.queued, s.queuedBytes = nil, 0
		s.mutex.Unlock()
		if offset+sizeBytes > logBytes {
			offset = 0
		}
		_, err := log.WriteAt(content[:sizeBytes], int64(offset))
		err = errors.Join(err, unix.Fdatasync(int(log.Fd())))
		offset += sizeBytes
		s.mutex.Lock()
		s.synced, s.syncErr = append(s.synced, batch...), errors.Join(s.syncErr, err)
		s.mutex.Unlock()
	}
}
