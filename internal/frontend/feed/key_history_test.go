package feed

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A replica starts a page with a collected delete if it no longer has the position at which the previous page has ended.
func TestHistoryHasCollectedDeleteOnlyAfterPut(t *testing.T) {
	put := &cutlinev1.Change{Version: 1}
	deletion := &cutlinev1.Change{Version: 2, Deleted: true}
	collected := &cutlinev1.Change{Deleted: true}
	reader := new(KeyHistory)
	for index, page := range []struct{ read, expected []*cutlinev1.Change }{
		{nil, nil},
		{[]*cutlinev1.Change{collected, put}, []*cutlinev1.Change{put}},
		{[]*cutlinev1.Change{collected, put, deletion}, []*cutlinev1.Change{collected, put, deletion}},
		{[]*cutlinev1.Change{collected}, nil},
	} {
		if changes, err := reader.resolveCollectedDeletes(page.read); err != nil || !slices.Equal(changes, page.expected) {
			t.Errorf("page %d has the changes %v and error %v; expected %v", index, changes, err, page.expected)
		}
	}
}

func TestResumedHistoryStartsOnlyWithCertainDelete(t *testing.T) {
	for name, testCase := range map[string]struct {
		keyExisted     *bool
		createRevision int64
		expectedCount  int
		expectedCode   cutlinev1.ErrorCode
	}{
		"assumed after a put":      {keyExisted: new(true), expectedCount: 1},
		"assumed after a delete":   {keyExisted: new(false)},
		"assumed in unknown state": {expectedCode: cutlinev1.ErrorCode_ERROR_CODE_EXPIRED},
		"proven in unknown state":  {createRevision: 3, expectedCount: 1},
	} {
		reader := &KeyHistory{state: getInitialState(&cutlinev1.HistoryRequest{AfterRevision: 5, KeyExisted: testCase.keyExisted})}
		changes, err := reader.resolveCollectedDeletes([]*cutlinev1.Change{{Deleted: true, Revision: 9, CreateRevision: testCase.createRevision}})
		if len(changes) != testCase.expectedCount || cutlinev1.FindError(err).GetCode() != testCase.expectedCode {
			t.Errorf("%s: the changes are %v, and the error is %v; expected %+v", name, changes, err, testCase)
		}
	}
}
