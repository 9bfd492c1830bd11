package cli

import (
	"strings"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/twophase"
)

func TestInspectPrintsWritesOfPreparedParts(t *testing.T) {
	txn := client.Txn{Then: []client.Op{client.OpPut("r01/a", []byte("x\n"))}, Else: []client.Op{client.OpIncrement("r01/b", -3)}}
	part, err := txn.BuildOperation()
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	intent := &twophase.Intent{Revision: 7, HomeKey: []byte("r00/a"), Part: part.Value}
	if err := (&globalOptions{stdout: &output}).printIntents([]*twophase.Intent{intent}); err != nil {
		t.Fatal(err)
	}
	expected := "7\tprepared\thome=r00/a\tthen put\tr01/a\t" + formatText("x\n") + "\n7\tprepared\thome=r00/a\telse increment\tr01/b\t-3\n"
	if output.String() != expected {
		t.Errorf("the output is %q; expected %q", output.String(), expected)
	}
}
