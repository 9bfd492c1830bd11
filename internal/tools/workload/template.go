package workload

import (
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
)

const (
	regionPlaceholder = "{region}"
	tenantPlaceholder = "{tenant}"
	idPlaceholder     = "{id}"

	regionBytes = 3
	tenantBytes = 8
	idBytes     = 16
)

var templatePattern = regexp.MustCompile(`^([^{}]+)\{region\}([^{}]*)(\{tenant\}([^{}]*))?\{id\}$`)

// template holds the literals of a key_template.
type template struct {
	classLiteral, afterRegion, afterTenant string
	hasTenant                              bool
	keyBytes                               int
}

func parseTemplate(text string) (template, error) {
	match := templatePattern.FindStringSubmatch(text)
	if match == nil {
		return template{}, errors.New("it must be a literal, then {region}, optionally {tenant}, and last {id}, with literals between")
	}
	parsed := template{classLiteral: match[1], afterRegion: match[2], hasTenant: match[3] != "", afterTenant: match[4]}
	parsed.keyBytes = len(parsed.classLiteral) + regionBytes + len(parsed.afterRegion) + idBytes
	if parsed.hasTenant {
		parsed.keyBytes += tenantBytes + len(parsed.afterTenant)
	}
	if parsed.keyBytes > MaxKeyBytes {
		return template{}, fmt.Errorf("its keys have %d bytes, and the limit is %d", parsed.keyBytes, MaxKeyBytes)
	}
	return parsed, nil
}

// GetRegionName returns the text of {region} for region.
func GetRegionName(region int) string { return string(appendRegionName(nil, region)) }

func appendRegionName(buffer []byte, region int) []byte {
	return append(buffer, 'r', byte('0'+region/10), byte('0'+region%10))
}

func appendHex(buffer []byte, value uint64, digitCount int) []byte {
	var digits [16]byte
	binary.BigEndian.PutUint64(digits[:], encodeHexDigits(uint32(value>>32)))
	binary.BigEndian.PutUint64(digits[8:], encodeHexDigits(uint32(value)))
	return append(buffer, digits[len(digits)-digitCount:]...)
}

// encodeHexDigits returns the eight lowercase hexadecimal digits of value, one in each byte.
func encodeHexDigits(value uint32) uint64 {
	const lowBits = 0x0101010101010101
	nibbles := (uint64(value) | uint64(value)<<16) & 0x0000ffff0000ffff
	nibbles = (nibbles | nibbles<<8) & 0x00ff00ff00ff00ff
	nibbles = (nibbles | nibbles<<4) & 0x0f0f0f0f0f0f0f0f
	letterFlags := (nibbles + 6*lowBits) >> 4 & lowBits
	return nibbles + '0'*lowBits + letterFlags*('a'-'0'-10)
}

// parseHex inverts appendHex. Other input gives an arbitrary result.
func parseHex(digits []byte) uint64 {
	var value uint64
	for _, digit := range digits {
		value = value<<4 | uint64(digit&0xf+9*(digit>>6))
	}
	return value
}
