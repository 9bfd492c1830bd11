package codec

import (
	"encoding/json"
	"errors"
	"testing"
)

type jsonDocument struct {
	Count int           `json:"count"`
	Child *jsonDocument `json:"child"`
}

func TestDecodeJSONClassifiesErrors(t *testing.T) {
	for encoded, expected := range map[string]error{
		`{"count":1,"child":{}}`: nil,
		`{"lease":1}`:            ErrNewerFormat,
		`{"child":{"lease":1}}`:  ErrNewerFormat,
		`{"count":"1"}`:          ErrNewerFormat,
		`{"count":1`:             ErrCorrupt,
		`{"count":1}{}`:          ErrCorrupt,
		``:                       ErrCorrupt,
	} {
		if err := DecodeJSON([]byte(encoded), new(jsonDocument)); !errors.Is(err, expected) {
			t.Errorf("the error of %q is %v; expected %v", encoded, err, expected)
		}
	}
}

func FuzzDecodeJSON(f *testing.F) {
	f.Add([]byte(`{"count":1,"child":{"lease":2}} `))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		err := DecodeJSON(encoded, new(jsonDocument))
		if errors.Is(err, ErrCorrupt) == json.Valid(encoded) {
			t.Fatalf("the error of %q is %v", encoded, err)
		}
	})
}
