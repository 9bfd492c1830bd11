package codec

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// DecodeJSON is json.Unmarshal for replicated and stored data. Skipping a field that a later
// release wrote would make replicas diverge, so well-formed JSON that does not fit the type of
// target is ErrNewerFormat. Anything else that fails is ErrCorrupt.
func DecodeJSON(encoded []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	switch {
	case err != nil && json.Valid(encoded):
		return fmt.Errorf("%w: %w", ErrNewerFormat, err)
	case err != nil:
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case len(bytes.Trim(encoded[decoder.InputOffset():], " \t\r\n")) > 0:
		return fmt.Errorf("%w: data follows the JSON value at offset %d", ErrCorrupt, decoder.InputOffset())
	}
	return nil
}
