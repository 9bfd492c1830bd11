package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestReaderAgreesWithPackageBinary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		input := make([]byte, random.IntN(14))
		continuationCount := random.IntN(12)
		for index := range input {
			input[index] = byte(random.Uint32()) >> random.IntN(8)
			if index < continuationCount {
				input[index] |= 0x80
			}
		}
		expected, size := binary.Uvarint(input)
		reader := NewReader(input)
		value := reader.ReadUint()
		if value != expected || (reader.Err() == nil) != (size > 0) {
			t.Fatalf("ReadUint of %x is %d with error %v, expected %d", input, value, reader.Err(), expected)
		}
		if size > 0 && reader.GetRemainingBytes() != len(input)-size {
			t.Fatalf("ReadUint of %x leaves %d bytes, expected %d", input, reader.GetRemainingBytes(), len(input)-size)
		}
		var expectedContent []byte
		isValid := size > 0 && expected <= uint64(len(input)-size)
		if isValid {
			expectedContent = input[size:][:expected]
		}
		reader = NewReader(input)
		if content := reader.ReadBytes(); !bytes.Equal(content, expectedContent) || (reader.Err() == nil) != isValid {
			t.Fatalf("ReadBytes of %x is %x with error %v, expected %x", input, content, reader.Err(), expectedContent)
		}
	}
}
