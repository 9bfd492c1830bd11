//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	replicaCount   = 3
	maxServerCount = 255
	// clientID replaces the index of a server in the first byte of a connection.
	clientID = maxServerCount

	// The mean sizes of the main job's messages, as counted by its servers.
	readRequestBytes, readResponseBytes   = 50, 300
	writeRequestBytes, writeResponseBytes = 250, 30

	readBufferBytes = 1 << 20
)

// stage is the step that the receiver of a message performs.
type stage uint8

const (
	stageGateway stage = iota
	stageLeader
	stageFollower
	// stageCopy is the replica of a write that no response waits for.
	stageCopy
	stageConfirmed
	stageResponse
)

// message is followed by padding up to sizeBytes.
type message struct {
	stage                     stage
	isWrite                   bool
	gateway, leader, follower uint8
	clientIndex, sizeBytes    uint16
	arrival                   time.Duration
}

const headerBytes = 17

// link is a socket that the Go runtime does not poll, so input wakes no thread.
type link struct {
	descriptor    int
	input, output []byte
}

// takeLink closes connection.
func takeLink(connection net.Conn) (*link, error) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	taken := &link{input: make([]byte, 0, readBufferBytes)}
	controlErr := raw.Control(func(descriptor uintptr) { taken.descriptor, err = unix.Dup(int(descriptor)) })
	return taken, errors.Join(err, controlErr, connection.Close())
}

// dialLink retries until deadline.
func dialLink(address string, ownID uint8, deadline time.Time) (*link, error) {
	connection, err := net.Dial("tcp", address)
	for ; err != nil && time.Now().Before(deadline); connection, err = net.Dial("tcp", address) {
		time.Sleep(50 * time.Millisecond)
	}
	if err == nil {
		_, err = connection.Write([]byte{ownID})
	}
	if err != nil {
		return nil, err
	}
	return takeLink(connection)
}

func (l *link) addMessage(m message, next stage, sizeBytes int) {
	kind := byte(0)
	if m.isWrite {
		kind = 1
	}
	l.output = append(l.output, byte(next), kind, m.gateway, m.leader, m.follower)
	l.output = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(l.output, m.clientIndex), uint16(sizeBytes))
	l.output = append(binary.LittleEndian.AppendUint64(l.output, uint64(m.arrival)), make([]byte, sizeBytes-headerBytes)...)
}

// readMessages treats a failed socket as an empty one; the generator counts the missing responses.
func (l *link) readMessages(handle func(message)) {
	length, _ := unix.Read(l.descriptor, l.input[len(l.input):cap(l.input)])
	data := l.input[:len(l.input)+max(0, length)]
	for len(data) >= headerBytes {
		m := message{
			stage: stage(data[0]), isWrite: data[1] == 1, gateway: data[2], leader: data[3], follower: data[4],
			clientIndex: binary.LittleEndian.Uint16(data[5:]), sizeBytes: binary.LittleEndian.Uint16(data[7:]),
			arrival: time.Duration(binary.LittleEndian.Uint64(data[9:])),
		}
		if len(data) < int(m.sizeBytes) {
			break
		}
		handle(m)
		data = data[m.sizeBytes:]
	}
	l.input = append(l.input[:0], data...)
}

func (l *link) writeOutput() {
	if len(l.output) > 0 {
		length, _ := unix.Write(l.descriptor, l.output)
		l.output = append(l.output[:0], l.output[max(0, length):]...)
	}
}

func (m message) getRequestBytes() int {
	if m.isWrite {
		return writeRequestBytes
	}
	return readRequestBytes
}

func (m message) getResponseBytes() int {
	if m.isWrite {
		return writeResponseBytes
	}
	return readResponseBytes
}

// sleepPrecisely avoids the runtime's timers, which round up to a millisecond.
func sleepPrecisely(duration time.Duration) {
	if duration > 0 {
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(duration)))) // An early return only shortens a round.
	}
}
