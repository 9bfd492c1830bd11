package main

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// With -proxy, the nodes listen on serverHost and advertise proxyHost, with the same ports.
const (
	serverHost = "127.0.0.1"
	proxyHost  = "127.0.0.2"
)

// Pipe is one direction of one TCP connection. Two nodes have several connections, so a fault of
// one pipe reorders the messages of different channels.
type Pipe struct {
	node           *Node
	source, target *net.TCPConn
	// stalledUntil is in Unix nanoseconds, and delay in nanoseconds.
	stalledUntil, delay atomic.Int64
	isPeer              bool
	corruptsNextChunk   atomic.Bool
}

// Proxy relays all client and peer connections.
type Proxy struct {
	mutex sync.Mutex
	pipes []*Pipe
}

func (p *Proxy) listenForNode(node *Node, port string, isPeer bool) {
	listener, err := net.Listen("tcp", net.JoinHostPort(proxyHost, port))
	requireSuccess(err)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go func() {
				dialed, err := net.DialTimeout("tcp", net.JoinHostPort(serverHost, port), 5*time.Second)
				if err != nil {
					_ = accepted.Close()
					return
				}
				var directions sync.WaitGroup
				directions.Go(func() {
					p.runPipe(&Pipe{node: node, isPeer: isPeer, source: accepted.(*net.TCPConn), target: dialed.(*net.TCPConn)})
				})
				directions.Go(func() {
					p.runPipe(&Pipe{node: node, isPeer: isPeer, source: dialed.(*net.TCPConn), target: accepted.(*net.TCPConn)})
				})
				directions.Wait()
				_ = accepted.Close()
				_ = dialed.Close()
			}()
		}
	}()
}

// runPipe also delivers the bytes that are still delayed when the source closes its connection.
func (p *Proxy) runPipe(pipe *Pipe) {
	p.mutex.Lock()
	p.pipes = append(p.pipes, pipe)
	p.mutex.Unlock()
	buffer := make([]byte, 64<<10)
	for {
		length, err := pipe.source.Read(buffer)
		if delay := max(time.Duration(pipe.delay.Load()), time.Until(time.Unix(0, pipe.stalledUntil.Load()))); delay > 0 {
			time.Sleep(delay)
		}
		if length > 0 && pipe.corruptsNextChunk.Swap(false) {
			buffer[rand.IntN(length)] ^= 1 << rand.IntN(8)
		}
		if _, writeError := pipe.target.Write(buffer[:length]); writeError != nil {
			_ = pipe.source.Close()
			break
		}
		if err != nil {
			_ = pipe.target.CloseWrite()
			break
		}
	}
	p.mutex.Lock()
	p.pipes = slices.DeleteFunc(p.pipes, func(other *Pipe) bool { return other == pipe })
	p.mutex.Unlock()
}

func (p *Proxy) listPipes() []*Pipe {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.pipes)
}

// disturbPipes stalls, slows, corrupts or resets one in period of the pipes that end in region, or in any if that is
// empty.
func (p *Proxy) disturbPipes(random *rand.Rand, region string, period int) {
	for _, pipe := range p.listPipes() {
		if region != "" && pipe.node.region != region || random.IntN(period) != 0 {
			continue
		}
		switch choice := random.IntN(10); {
		case choice < 6:
			pipe.stalledUntil.Store(
				time.Now().Add(
					chooseElement(random, []time.Duration{30, 100, 300, 300, 700, 700, 1600, 2500, 4500}) * time.Millisecond,
				).UnixNano(),
			)
		case choice < 8:
			pipe.delay.Store(random.Int64N(int64(80 * time.Millisecond)))
			time.AfterFunc(3*time.Second, func() { pipe.delay.Store(0) })
		case choice < 9 && pipe.isPeer:
			pipe.corruptsNextChunk.Store(true)
		default:
			_ = pipe.source.Close()
		}
	}
}
