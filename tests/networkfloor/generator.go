//go:build linux

package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	writeShare = 3.0 / 23
	// followerCount is the number of servers among which the cells of one leader have their followers.
	followerCount = 7
)

// latencies holds the requests of one type that arrive in the measured time.
type latencies struct {
	sentCount int
	answered  []time.Duration
}

// getPercentile returns milliseconds. An unanswered request has infinite latency.
func (l *latencies) getPercentile(share float64) float64 {
	slices.Sort(l.answered)
	if index := int(share * float64(l.sentCount)); index < len(l.answered) {
		return l.answered[index].Seconds() * 1000
	}
	return math.Inf(1)
}

func runGenerator(settings *options) error {
	serverCount := len(settings.servers)
	links := make([]*link, serverCount*max(1, (settings.connectionsPerServer+settings.generatorCount/2)/settings.generatorCount))
	for index := range links {
		var err error
		if links[index], err = dialLink(settings.servers[index%serverCount], clientID, settings.startAt); err != nil {
			return err
		}
	}
	measured := map[bool]*latencies{false: {}, true: {}}
	meanGap := float64(time.Second) * float64(settings.generatorCount) / settings.rate / float64(serverCount)
	var arrival time.Duration
	settings.runRounds(func(elapsed time.Duration) {
		for ; arrival < min(elapsed, settings.warmup+settings.duration); arrival += time.Duration(rand.ExpFloat64() * meanGap) {
			index := rand.IntN(len(links))
			m := drawRequest(index%serverCount, serverCount, arrival)
			links[index].addMessage(m, stageGateway, m.getRequestBytes())
			if arrival >= settings.warmup {
				measured[m.isWrite].sentCount++
			}
		}
		for _, server := range links {
			server.writeOutput()
			now := time.Since(settings.startAt)
			server.readMessages(func(m message) {
				if m.arrival >= settings.warmup {
					measured[m.isWrite].answered = append(measured[m.isWrite].answered, now-m.arrival)
				}
			})
		}
	})
	writes, reads := measured[true], measured[false]
	fmt.Printf("write p50 %.1f ms, p99 %.1f ms; read p50 %.1f ms, p99 %.1f ms\n",
		writes.getPercentile(0.5), writes.getPercentile(0.99), reads.getPercentile(0.5), reads.getPercentile(0.99))
	return nil
}

func drawRequest(gateway, serverCount int, arrival time.Duration) message {
	isWrite, leader := rand.Float64() < writeShare, rand.IntN(serverCount)
	// A gateway confirms a read itself if it has a replica.
	if !isWrite && rand.IntN(serverCount) < replicaCount-1 {
		leader = gateway
	}
	follower := (leader + 1 + rand.IntN(min(followerCount, serverCount-1))) % serverCount
	return message{isWrite: isWrite, gateway: uint8(gateway), leader: uint8(leader), follower: uint8(follower), arrival: arrival}
}
