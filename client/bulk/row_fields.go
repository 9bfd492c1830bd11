package bulk

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// The names of the fields of a row. The base64 form of a field follows at base64Offset.
var fieldNames = [...]string{"key", "value", "key_base64", "value_base64", "type", "revision", "expires_at", "lease"}

const (
	keyField, valueField = 0, 1
	base64Offset         = 2
	// typeField is "put" or "delete" in the output of a feed.
	typeField                                 = 4
	revisionField, expiresAtField, leaseField = 5, 6, 7

	// minDeadline is a time of 1973 in Unix microseconds. It exceeds any deadline in Unix seconds or milliseconds.
	minDeadline   = 1e14
	leaseIDDigits = 16
)

// isMetadataField reports whether field is not stored. Such a field may be one of the user's, with any content.
func isMetadataField(field int) bool { return field >= typeField }

// rowFields holds the text of the fields of one row, in the order of fieldNames.
type rowFields struct {
	text      [len(fieldNames)][]byte
	isPresent [len(fieldNames)]bool
	// dropsExpiry is ImportOptions.DropExpiry.
	dropsExpiry bool
}

// isDelete reports whether the row is a delete from a feed, which would be stored as an empty value.
// Such a row has no value, so the type of a row that has one is a field of the user's.
func (f *rowFields) isDelete() bool {
	hasValue := len(f.text[valueField]) > 0 || len(f.text[valueField+base64Offset]) > 0
	return !hasValue && bytes.EqualFold(bytes.TrimSpace(f.text[typeField]), []byte("delete"))
}

// checkExpiry rejects a row whose key had a TTL or a lease, because the import would make it permanent. Each row that a
// command prints has a revision. Without one, a field is the user's unless it has the form of a deadline or a lease ID.
func (f *rowFields) checkExpiry() error {
	for _, field := range [...]int{expiresAtField, leaseField} {
		text := bytes.TrimSpace(f.text[field])
		if len(text) == 0 || string(text) == "0" || !f.isPresent[revisionField] && !hasExpiryForm(field, string(text)) {
			continue
		}
		return fmt.Errorf("key %.100q has the %s %.40q, and an import would make it permanent; "+
			"use backup and restore --prefix to keep TTLs and leases, or give --drop-expiry", f.text[keyField], fieldNames[field], text)
	}
	return nil
}

func hasExpiryForm(field int, text string) bool {
	if field == leaseField {
		_, err := client.ParseLeaseID(text)
		return err == nil && len(text) == leaseIDDigits
	}
	deadline, err := strconv.ParseFloat(text, 64)
	return err == nil && deadline >= minDeadline
}

// addTo passes the row to addRow, and resets f.
func (f *rowFields) addTo(addRow func(key, value []byte) error) (err error) {
	if f.isDelete() {
		return errors.New(`the row has the type "delete", and an import cannot delete a key; ` +
			"import the output of scan or list instead of a feed")
	}
	for _, field := range [...]int{keyField, valueField} {
		switch encoded := f.text[field+base64Offset]; {
		case !f.isPresent[field] && !f.isPresent[field+base64Offset]:
			return fmt.Errorf("the row has no field %q or %q", fieldNames[field], fieldNames[field+base64Offset])
		case len(encoded) == 0:
		case len(f.text[field]) > 0:
			return fmt.Errorf("the row has both %q and %q", fieldNames[field], fieldNames[field+base64Offset])
		default:
			if bytes.HasPrefix(encoded, []byte("'+")) {
				// A CSV export marks this field as text, because it starts like a formula.
				encoded = encoded[1:]
			}
			if f.text[field], err = base64.StdEncoding.AppendDecode(f.text[field], encoded); err != nil {
				return fmt.Errorf("field %q: %w", fieldNames[field+base64Offset], err)
			}
		}
	}
	// The import omits and counts the rows of namespaces.
	if !f.dropsExpiry && !cutlinev1.IsNamespaceKey(f.text[keyField]) {
		if err := f.checkExpiry(); err != nil {
			return err
		}
	}
	err = addRow(f.text[keyField], f.text[valueField])
	for field := range f.text {
		f.text[field], f.isPresent[field] = f.text[field][:0], false
	}
	return err
}
