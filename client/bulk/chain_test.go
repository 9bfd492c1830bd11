package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// readRows returns the encoded rows of keys, in the parts in which a restore reads them.
func readRows(t *testing.T, backups chain, keys client.Range) (encoded []byte) {
	for _, part := range backups.divideRange(keys) {
		rows := backups.newReader(part)
		for rows.readRow() {
			encoded = append(encoded, rows.encodedRow...)
		}
		requireNoError(t, rows.err)
	}
	return encoded
}

// backUpRows writes a backup of rows as two cells with boundary, and returns its chain.
func backUpRows(t *testing.T, path string, parents chain, rows map[string]*cutlinev1.Row, boundary string) chain {
	directory := openTestDirectory(t, path)
	requireNoError(t, directory.prepareForBackup())
	manifest := &Manifest{FormatVersion: backupFormatVersion, Cut: 1}
	if parents != nil {
		var err error
		manifest.Parent, err = parents.describeParent(directory)
		requireNoError(t, err)
	}
	for index, keys := range []client.Range{{End: boundary}, {Start: boundary}} {
		part := backupPart{directory: directory, index: index, finishedCount: new(atomic.Int64)}
		requireNoError(t, part.copyRows(parents.newReader(keys), func(visit func(*cutlinev1.Row) bool) error {
			for _, key := range slices.Sorted(maps.Keys(rows)) {
				if keys.Contains(key) && !visit(rows[key].Clone()) {
					break
				}
			}
			return nil
		}))
		part.addToManifest(manifest)
	}
	requireNoError(t, writeManifest(directory, manifest))
	backups, err := readChain(t.Context(), path)
	requireNoError(t, err)
	return backups
}

func TestChainHoldsTheRowsOfAFullBackup(t *testing.T) {
	const keyCount = 2000
	random := rand.New(rand.NewPCG(1, 2))
	chooseKey := func() string { return fmt.Sprintf("%04d", random.IntN(keyCount)) }
	baseDirectory, rows := t.TempDir(), make(map[string]*cutlinev1.Row)
	var backups chain
	var revision int64
	for index, changeCount := range []int{keyCount, 20, 0, 3 * keyCount, 1, 300} {
		previous := maps.Clone(rows)
		for range changeCount {
			revision++
			key := chooseKey()
			if random.IntN(3) == 0 {
				delete(rows, key)
				continue
			}
			rows[key] = &cutlinev1.Row{
				Key: []byte(key), Value: make([]byte, random.IntN(2)*4000), Revision: revision,
				Version: rows[key].GetVersion() + 1, Principal: random.Uint32N(3),
			}
		}
		backups = backUpRows(t, filepath.Join(baseDirectory, strconv.Itoa(index)), backups, rows, chooseKey())
		_, err := VerifyBackup(t.Context(), backups[0].directory.String(), nil)
		requireNoError(t, err)

		var expectedCount int64
		for number := range keyCount {
			if key := fmt.Sprintf("%04d", number); previous[key] != rows[key] {
				expectedCount++
			}
		}
		if storedCount, _ := backups[0].MeasureFiles(); storedCount != expectedCount {
			t.Fatalf("backup %d stores %d rows; expected the %d changed keys", index, storedCount, expectedCount)
		}
		full := backUpRows(t, t.TempDir(), nil, rows, chooseKey())
		for _, keys := range []client.Range{{}, {Start: chooseKey()}, {End: chooseKey()}} {
			if !bytes.Equal(readRows(t, backups, keys), readRows(t, full, keys)) {
				t.Fatalf("the chain of backup %d and a full backup have different rows in %v", index, keys)
			}
		}
	}
}

func TestBrokenChainIsRejected(t *testing.T) {
	newRows := func(key string) map[string]*cutlinev1.Row {
		return map[string]*cutlinev1.Row{key: {Key: []byte(key), Revision: 1, Version: 1}}
	}
	for expected, damageChain := range map[string]func(backups chain){
		"read the parent": func(backups chain) { requireNoError(t, os.RemoveAll(backups[2].directory.String())) },
		"is not the parent": func(backups chain) {
			requireNoError(t, os.RemoveAll(backups[2].directory.String()))
			backUpRows(t, backups[2].directory.String(), nil, newRows("z"), "m")
		},
		"000000-000000.rows has 0 bytes": func(backups chain) {
			requireNoError(t, os.Truncate(filepath.Join(backups[2].directory.String(), backups[2].Files[0].Name), 0))
		},
		"its chain has 1 rows with digest": func(backups chain) {
			requireNoError(t, os.RemoveAll(backups[0].directory.String()))
			requireNoError(t, backups[0].directory.prepareForBackup())
			backups[0].Files = nil
			requireNoError(t, writeManifest(backups[0].directory, backups[0]))
		},
	} {
		baseDirectory := filepath.Join(t.TempDir(), "original")
		var backups chain
		for _, key := range []string{"a", "b", "c"} {
			backups = backUpRows(t, filepath.Join(baseDirectory, key), backups, newRows(key), "m")
		}
		// A chain that has moved as a whole is intact.
		requireNoError(t, os.Rename(baseDirectory, baseDirectory+"-moved"))
		directory := filepath.Join(baseDirectory+"-moved", "c")
		_, err := VerifyBackup(t.Context(), directory, nil)
		requireNoError(t, err)
		backups, err = readChain(t.Context(), directory)
		requireNoError(t, err)

		damageChain(backups)
		_, err = VerifyBackup(t.Context(), directory, nil)
		if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected %q", err, expected)
		}
	}
}

func TestGrantsAreNarrowedToTheBackup(t *testing.T) {
	access := &cutlinev1.ListAccessResponse{
		Grants: []*cutlinev1.Grant{
			{Principal: "admin", Level: client.LevelAdmin},
			{Principal: "billing", Level: client.LevelWrite},
			{Principal: "billing", Prefix: []byte("a"), Level: client.LevelAdmin},
			{Principal: "billing", Prefix: []byte("vm/"), Level: client.LevelRead},
			{Principal: "billing", Prefix: []byte("vm/1/"), Level: client.LevelAdmin},
			{Principal: "dns", Prefix: []byte("zones/"), Level: client.LevelWrite},
		},
		Limits: []*cutlinev1.RateLimit{{Principal: "billing", Rate: 5}, {Principal: "dns", Rate: 6}, {Principal: "*"}},
	}
	grants, limits := selectAccess(access, client.Prefix("vm/"))
	var described []string
	for _, grant := range grants {
		described = append(described, getGrantKey(grant)+" "+grant.Level.GetName())
	}
	expected := []string{"billing vm/ write", "billing vm/1/ admin"}
	if !slices.Equal(described, expected) || len(limits) != 1 || limits[0].Rate != 5 {
		t.Errorf("grants are %q and limits %v; expected %q and the limit of billing", described, limits, expected)
	}
}
