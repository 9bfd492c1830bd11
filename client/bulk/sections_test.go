package bulk

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestSectionsCoverFileAndShareNoKey(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var sections sectionList
		chunks := make([]section, 1+random.IntN(4*maxSectionCount))
		for index := range chunks {
			chunks[index] = section{offset: int64(index), sizeBytes: 1}
			for range random.IntN(3) {
				chunks[index].includeKey(fmt.Appendf(nil, "%05d", max(0, index-random.IntN(1+int(seed%5)))))
			}
			added := section{offset: int64(index), sizeBytes: 1}
			added.includeKey(chunks[index].lowestKey)
			added.includeKey(chunks[index].highestKey)
			sections = sections.addSection(added)
		}
		sections = sections.mergeSections(workerCount)
		var offset int64
		var previousKey string
		for _, part := range sections {
			if part.offset != offset {
				t.Fatalf("seed %d: a section starts at %d; expected %d", seed, part.offset, offset)
			}
			offset += part.sizeBytes
			bound := previousKey
			for _, contained := range chunks[part.offset:offset] {
				if len(contained.lowestKey) > 0 && string(contained.lowestKey) <= bound {
					t.Fatalf("seed %d: key %q follows a section with key %q", seed, contained.lowestKey, bound)
				}
				previousKey = max(previousKey, string(contained.highestKey))
			}
		}
		if offset != int64(len(chunks)) || len(sections) > workerCount {
			t.Fatalf("seed %d: %d sections cover %d of %d chunks", seed, len(sections), offset, len(chunks))
		}
	}
}

func TestSortedFileIsParsedInSections(t *testing.T) {
	const rowCount = 3*runBytes/1000 + 500
	text := []byte(byteOrderMark + "title\r\nkey,value\r\n")
	for index := range rowCount {
		text = fmt.Appendf(text, "%05d,\"\r\n%0990d\"\r\n", index, index)
	}
	file := strings.NewReader(string(text))
	var sections sectionList
	layout, err := parseFile(t.Context(), file, ImportOptions{}, false, func(parsed *chunk) error {
		sections = sections.addSection(parsed.section)
		return nil
	})
	if err != nil || !layout.isVerbatim || len(sections) < 2 {
		t.Fatalf("layout %+v, %d sections, error %v; expected a verbatim file with several sections", layout, len(sections), err)
	}
	var mutex sync.Mutex
	counts := map[string]int{}
	handleChunk := func(parsed *chunk) error {
		mutex.Lock()
		defer mutex.Unlock()
		for rows := cutlinev1.NewRowReader(parsed.run); rows.ReadRow(); {
			counts[string(rows.Row.Key)+string(rows.Row.Value)]++
		}
		return nil
	}
	err = layout.parseSections(t.Context(), file, sections, func() func(*chunk) error { return handleChunk })
	if err != nil || len(counts) != rowCount {
		t.Fatalf("%d rows, error %v; expected %d", len(counts), err, rowCount)
	}
	for index := range rowCount {
		if count := counts[fmt.Sprintf("%05d\n%0990d", index, index)]; count != 1 {
			t.Fatalf("row %d was passed %d times", index, count)
		}
	}
}

func TestBatchWaitsOnlyForSharedKeys(t *testing.T) {
	newBatch := func(keys string) *batch {
		built := new(batch)
		for _, key := range []byte(keys) {
			built.encoded = cutlinev1.AppendBatchRow(built.encoded, []byte{key}, nil, 0)
		}
		return built
	}
	for keys, expected := range map[string]bool{"aceg": false, "ab": true, "acd": true, "cef": true, "g": false} {
		if left, right := newBatch(keys), newBatch("bdf"); left.sharesKey(right) != expected || right.sharesKey(left) != expected {
			t.Errorf("sharesKey of %q and \"bdf\" is not %v", keys, expected)
		}
	}
}
