package keyspace

import (
	"bytes"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/muralto/cutline/internal/platform/codec"
)

func TestFindGroupPrefix(t *testing.T) {
	groups := KeyGroups{Rules: []GroupRule{
		{Prefix: []byte("tenant/7/disk/"), Depth: 4}, {Prefix: []byte("tenant/"), Depth: 2}, {Prefix: []byte("dns/zone/"), Depth: 1},
	}}
	for key, expected := range map[string]string{
		"tenant/42/quota": "tenant/42/", "tenant/42/": "tenant/42/", "tenant/42": "", "tenant//a": "tenant//", "other/42/quota": "",
		"tenant/7/disk/1/size": "tenant/7/", "dns/zone/a/b": "dns/zone/", "dns/other": "",
	} {
		if actual := groups.FindGroupPrefix([]byte(key)); string(actual) != expected {
			t.Errorf("key %q has the group prefix %q; expected %q", key, actual, expected)
		}
	}
}

func TestAlignedSplitKeyDividesNoGroup(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{'-', '/', '0', 0xff}), 0, 5)
	rapid.Check(t, func(t *rapid.T) {
		groups := KeyGroups{Version: 1}
		for range rapid.IntRange(1, 3).Draw(t, "ruleCount") {
			prefix := keys.Draw(t, "prefix")
			groups.Rules = append(groups.Rules, GroupRule{Prefix: prefix[:len(prefix)/2], Depth: rapid.IntRange(1, 3).Draw(t, "depth")})
		}
		reader := codec.NewReader(groups.AppendEncoding(nil))
		if decoded := ReadKeyGroups(reader); reader.Finish() != nil || !reflect.DeepEqual(decoded, groups) {
			t.Fatalf("decoded %v; expected %v", decoded, groups)
		}
		cell, candidate := Range{Start: keys.Draw(t, "start"), End: keys.Draw(t, "end")}, keys.Draw(t, "candidate")
		aligned := groups.AlignSplitKey(candidate, cell)
		if cell.Contains(candidate) && !bytes.Equal(candidate, cell.Start) && !groups.IsInsideGroup(candidate) && !bytes.Equal(aligned, candidate) {
			t.Fatalf("the legal key %q became %q", candidate, aligned)
		}
		if aligned == nil {
			return
		}
		if !cell.Contains(aligned) || bytes.Equal(aligned, cell.Start) || groups.IsInsideGroup(aligned) {
			t.Fatalf("%q is not a legal split key of %v", aligned, cell)
		}
		for _, key := range rapid.SliceOfN(keys, 20, 20).Draw(t, "keys") {
			if group := groups.FindGroup(key); group.Contains(aligned) && !bytes.Equal(group.Start, aligned) {
				t.Fatalf("%q divides the group %v of key %q", aligned, group, key)
			}
		}
	})
}
