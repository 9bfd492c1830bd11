package cutlinev1

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// fillRandomFields sets about half of the fields of message. It follows the descriptor, so it also sets a new field.
func fillRandomFields(t *testing.T, random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field, integer := fields.Get(index), random.Uint64()>>random.IntN(64)
		switch kind := field.Kind(); {
		case random.IntN(2) == 0:
		case field.Name() == "error":
			message.Mutable(field)
		case field.IsList():
			for range random.IntN(4) {
				fillRandomFields(t, random, message.Mutable(field).List().AppendMutable().Message())
			}
		case kind == protoreflect.MessageKind:
			fillRandomFields(t, random, message.Mutable(field).Message())
		case kind == protoreflect.BytesKind:
			message.Set(field, protoreflect.ValueOfBytes(bytes.Repeat([]byte{byte(integer)}, random.IntN(200))))
		case kind == protoreflect.Int64Kind || kind == protoreflect.Sint64Kind:
			message.Set(field, protoreflect.ValueOfInt64(int64(integer)))
		case kind == protoreflect.Uint64Kind:
			message.Set(field, protoreflect.ValueOfUint64(integer))
		case kind == protoreflect.Uint32Kind:
			message.Set(field, protoreflect.ValueOfUint32(uint32(integer)))
		default:
			t.Fatalf("field %s has the unsupported kind %v", field.FullName(), kind)
		}
	}
	if random.IntN(10) == 0 {
		message.SetUnknown([]byte{0xf8, 0x07, 0x01})
	}
}

func TestAppendResultMatchesGeneratedEncoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		response := &BatchResponse{Results: []*Result{{}, {}}}
		var actual []byte
		for _, result := range response.Results {
			fillRandomFields(t, random, result.ProtoReflect())
			actual = AppendResult(actual, result)
		}
		if expected, err := response.MarshalVT(); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("{%v} is encoded as %x, expected %x with error %v", response, actual, expected, err)
		}
	}
}

// Random fields rarely form a usual row, so this test starts with one, and changes at most one field.
func TestUsualResultsMatchGeneratedEncoder(t *testing.T) {
	const revision = 1_800_000_000_000_000
	random := rand.New(rand.NewPCG(3, 4))
	value := bytes.Repeat([]byte{0xa5}, 1<<14+100)
	for iteration := range 4 * len(value) {
		row := &Row{Value: value[:iteration/4], Revision: revision + 1, CreateRevision: revision}
		row.Version = random.Uint64() >> random.IntN(65)
		result := &Result{Id: random.Uint64() >> random.IntN(65), Revision: revision + 2, Row: row}
		if iteration%4 < 2 {
			changed := []protoreflect.Message{result.ProtoReflect(), row.ProtoReflect()}[iteration%4]
			source, fields := changed.New(), changed.Descriptor().Fields()
			fillRandomFields(t, random, source)
			field := fields.Get(random.IntN(fields.Len()))
			changed.Clear(field)
			changed.SetUnknown(source.GetUnknown())
			if source.Has(field) {
				changed.Set(field, source.Get(field))
			}
		}
		actual := AppendResult(nil, result)
		expected, err := (&BatchResponse{Results: []*Result{result}}).MarshalVT()
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("{%v} is encoded as %x, expected %x with error %v", result, actual, expected, err)
		}
	}
}

func BenchmarkAppendResultOfGet(b *testing.B) {
	const revision = 1_800_000_000_000_000
	row := &Row{Value: make([]byte, 128), Revision: revision, CreateRevision: revision, Version: 3}
	result := &Result{Id: 100_000, Revision: revision, Row: row}
	var buffer []byte
	b.Run("forward", func(b *testing.B) {
		for b.Loop() {
			buffer = AppendResult(buffer[:0], result)
		}
	})
	b.Run("generated", func(b *testing.B) {
		for b.Loop() {
			buffer = reserveElement(buffer[:0], result.SizeVT())
			_, _ = result.MarshalToSizedBufferVT(buffer)
		}
	})
}
