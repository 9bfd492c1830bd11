package socket

// PacketCounts describes the TCP packets with data that a socket has sent. Both counts wrap around.
type PacketCounts struct {
	// SentCount includes retransmissions.
	SentCount uint32
	// LostCount is the number of retransmissions, less those that the receiver has reported as duplicates.
	// Such a report takes a round trip, so LostCount can fall.
	LostCount uint32
}

// PacketCounter is a Stream whose operating system counts its packets: a Conn on Linux.
type PacketCounter interface {
	GetPacketCounts() (counts PacketCounts, isKnown bool)
}
