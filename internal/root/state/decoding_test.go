package state

import (
	"bytes"
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

func TestApplyStopsAtChangeThatItDoesNotUnderstand(t *testing.T) {
	for _, encoded := range []string{
		`{"grant_lease":{}}`,
		`{"delete_pin":"a","if_revision":1}`,
		`{"create_pin":{"name":"a","lease":1}}`,
		`{"placement":{"merge_cells":{}}}`,
		`{"retention":{"freeze_floor":true}}`,
		`{"delete_pin":"a","region_order":["r"]}`,
		`{"placement":{"retire_node":1,"update_node":{"name":"n1"}}}`,
		`{"retention":{"renew_pin":"a","delete_schedule":"a"}}`,
		`{"retention":{"create_schedule":{"schedule":{"period":99}}}}`,
		`{"access":{"author_id":1,"request":{"grants":[{"principal":"p","level":99}]}}}`,
	} {
		root := New(newDirectory(1))
		expected := root.Encode()
		_, err := root.Apply(append(appendEntryHeader(nil, entryChange, 1), encoded...))
		if !errors.Is(err, codec.ErrNewerFormat) || !bytes.Equal(root.Encode(), expected) {
			t.Errorf("the change %s has the error %v, or has changed the state", encoded, err)
		}
	}
}

// A checkpoint that counts as corrupt is discarded, so one of a later release must not.
func TestStateOfLaterReleaseIsRefusedAsIntact(t *testing.T) {
	payload, err := codec.Unseal(formatVersion, New(newDirectory(1)).Encode())
	assertEqual(t, "Unseal error", err, nil)
	for known, replacement := range map[string]string{
		`"pins"`:    `"leases":[],"pins"`,
		`"floors"`:  `"schedules":[{"period":99}],"floors"`,
		`"disk_id"`: `"rack":"a","disk_id"`,
		`"rules"`:   `"access":{"principals":[{"grants":[{"level":99}]}]},"rules"`,
	} {
		reader := codec.NewReader(payload)
		var changed []byte
		for range 2 {
			changed = codec.AppendBytes(changed, bytes.Replace(reader.ReadBytes(), []byte(known), []byte(replacement), 1))
		}
		_, err := Decode(codec.Seal(formatVersion, append(changed, reader.ReadRest()...)))
		if !errors.Is(err, codec.ErrNewerFormat) || errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("the state with %s has the error %v", replacement, err)
		}
	}
}

// listJSONFields returns the path of every field in the JSON encoding of valueType.
func listJSONFields(path string, valueType reflect.Type) (paths []string) {
	for valueType.Kind() == reflect.Pointer || valueType.Kind() == reflect.Slice {
		valueType = valueType.Elem()
	}
	if valueType.Kind() != reflect.Struct {
		return []string{path}
	}
	for index := range valueType.NumField() {
		field := valueType.Field(index)
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch {
		case !field.IsExported() || name == "-":
		case name != "":
			paths = append(paths, listJSONFields(path+"."+name, field.Type)...)
		case field.Anonymous:
			paths = append(paths, listJSONFields(path, field.Type)...)
		default:
			paths = append(paths, listJSONFields(path+"."+field.Name, field.Type)...)
		}
	}
	return paths
}

func listStoredFields() []string {
	return slices.Concat(
		listJSONFields("change", reflect.TypeFor[Change]()),
		listJSONFields("state", reflect.TypeFor[State]()),
		listJSONFields("directory", reflect.TypeFor[directory.Directory]()))
}

// Decoding is strict, so removing or renaming a field would make stored data unreadable.
func TestFieldsOfReleasedFormatsStillDecode(t *testing.T) {
	released, err := os.ReadFile("testdata/fields-33a7810.txt")
	assertEqual(t, "ReadFile error", err, nil)
	current := listStoredFields()
	for path := range strings.FieldsSeq(string(released)) {
		if !slices.Contains(current, path) {
			t.Errorf("the released field %s no longer decodes", path)
		}
	}
}
