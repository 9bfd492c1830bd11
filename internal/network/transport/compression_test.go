package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/certificates/certtest"

	"github.com/muralto/cutline/internal/platform/codec"
)

func TestFrameIsCompressedOnlyWhereThatSavesBytes(t *testing.T) {
	const sizePrefixBytes = 2
	text := bytes.Repeat([]byte("policy/r00/"), 1000)
	noise := make([]byte, len(text))
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for name, test := range map[string]struct {
		payload                               []byte
		isRegional, isEnabled, expectedSaving bool
	}{
		"congested region": {text, true, true, true},
		"idle region":      {text, true, false, false},
		"other region":     {text, false, false, true},
		"random bytes":     {noise, true, true, false},
		"small frame":      {text[:minCompressedBytes-1-sizePrefixBytes], true, true, false},
	} {
		f := newLinkFixture(test.isRegional)
		f.mesh.SetCompression(test.isEnabled)
		f.sendMessage(test.payload)
		encoded := f.frames[0]
		f.connection.HandleInput(encoded)
		isEqual := len(f.messages) == 1 && bytes.Equal(f.messages[0], test.payload)
		if !isEqual || (len(encoded) < len(test.payload)) != test.expectedSaving {
			t.Errorf("%s: %d bytes became %d; equal after decoding: %t", name, len(test.payload), len(encoded), isEqual)
		}
		header, payload, err := parseFrame(encoded, len(test.payload))
		if header.isCompressed {
			err = decompressPayload(new([]byte), payload, len(test.payload))
		}
		if !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("%s: a payload above the limit gave error %v", name, err)
		}
	}
}

func TestCompressedMessagesAreDelivered(t *testing.T) {
	first, second := startPair(t)
	for _, isEnabled := range []bool{true, false, true} {
		first.SetCompression(isEnabled)
		checkDelivery(t, first, second, LaneLiveness, strings.Repeat("compressible", 1<<17))
	}
}

func TestFramesAreNotCompressedUnderTLS(t *testing.T) {
	authority := certtest.NewAuthority(t)
	first, second := startTLSNode(t, 1, authority.IssueStore(certificates.RoleNode, "n1")), startTLSNode(t, 2, authority.IssueStore(certificates.RoleNode, "n2"))
	proxy := openListener(t, "127.0.0.1:0")
	defer func() { _ = proxy.Close() }()
	var sentBytes countingWriter
	go func() {
		for accepted, err := proxy.Accept(); err == nil; accepted, err = proxy.Accept() {
			if dialed, err := net.Dial("tcp", second.getAddress()); err == nil {
				// The nodes close both connections.
				go func() { _, _ = io.Copy(accepted, dialed) }()
				go func() { _, _ = io.Copy(io.MultiWriter(&sentBytes, dialed), accepted) }()
			}
		}
	}()
	nodes := describePair(first, second)
	second.SetNodes(nodes)
	nodes[1].PeerAddress = proxy.Addr().String()
	first.SetNodes(nodes)
	first.SetCompression(true)
	message := strings.Repeat("compressible", 1<<16)
	checkDelivery(t, first, second, LaneLiveness, message)
	if sentBytes.Load() < int64(len(message)) {
		t.Errorf("%d bytes carried a message of %d", sentBytes.Load(), len(message))
	}
}

type countingWriter struct{ atomic.Int64 }

func (w *countingWriter) Write(data []byte) (int, error) {
	w.Add(int64(len(data)))
	return len(data), nil
}

func FuzzDecompressPayload(f *testing.F) {
	const limitBytes = 1 << 16
	frame := append(startFrame(nil), make([]byte, 4096)...)
	compressFrame(&frame)
	f.Add(frame[frameHeaderBytes:])
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x07})
	f.Fuzz(func(t *testing.T, compressed []byte) {
		var payload []byte
		err := decompressPayload(&payload, compressed, limitBytes)
		if len(payload) > limitBytes || err != nil && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("the payload has %d bytes, and the error is %v", len(payload), err)
		}
	})
}
