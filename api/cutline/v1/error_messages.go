package cutlinev1

import (
	"regexp"
	"strings"
)

const (
	// MaxErrorMessageBytes keeps the trailers of a failed call below 8 KiB, a common limit of gRPC clients.
	// They hold the message once percent-encoded and twice in base64, which takes up to 5.7 times its size.
	MaxErrorMessageBytes = 1024
	// maxQuotedBytes is the size of a quoted key or name in a message that exceeds MaxErrorMessageBytes.
	maxQuotedBytes = 160
	// maxScannedMessageBytes exceeds a message with four keys, whose bytes take up to four characters each.
	maxScannedMessageBytes = 20 * MaxKeyBytes
)

var quotedTextPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// AbbreviateMessage returns message as valid UTF-8 of at most MaxErrorMessageBytes. It shortens quoted text
// first, so that the cause around a long key remains. A shortened result does not reference message.
//
// Errorf must not abbreviate: the size of the error of a transaction is part of its cost, which the
// replicas of all releases must agree on.
func AbbreviateMessage(message string) string {
	if len(message) > MaxErrorMessageBytes {
		shortenQuoted := func(quoted string) string { return elideMiddle(quoted, maxQuotedBytes) }
		message = quotedTextPattern.ReplaceAllStringFunc(elideMiddle(message, maxScannedMessageBytes), shortenQuoted)
	}
	return strings.ToValidUTF8(elideMiddle(message, MaxErrorMessageBytes), "")
}

// elideMiddle returns text, or its start and its end in at most maxBytes.
func elideMiddle(text string, maxBytes int) string {
	const ellipsis = "..."
	if len(text) <= maxBytes {
		return text
	}
	keptBytes := (maxBytes - len(ellipsis)) / 2
	return text[:keptBytes] + ellipsis + text[len(text)-keptBytes:]
}
