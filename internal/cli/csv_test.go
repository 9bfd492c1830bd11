package cli

import (
	"testing"

	"github.com/muralto/cutline/client"
)

func TestCSVKeepsDataAsText(t *testing.T) {
	for value, expected := range map[string]string{
		"plain é":      "k,plain é,3,2,1,,,,,\n",
		"-12.5":        "k,-12.5,3,2,1,,,,,\n",
		"a\n\"b\"":     "k,\"a\n\"\"b\"\"\",3,2,1,,,,,\n",
		"a;=1":         "k,\"a;=1\",3,2,1,,,,,\n",
		" padded":      "k,\" padded\",3,2,1,,,,,\n",
		"=1+1":         "k,,3,2,1,,,PTErMQ==,,\n",
		" @a":          "k,,3,2,1,,,IEBh,,\n",
		"-1+a":         "k,,3,2,1,,,LTErYQ==,,\n",
		"\xf8\x2d\xbe": "k,,3,2,1,,,'+C2+,,\n",
		"a\r\n":        "k,,3,2,1,,,YQ0K,,\n",
		"\x1b[2J":      "k,,3,2,1,,,G1sySg==,,\n",
		"\xff":         "k,,3,2,1,,,/w==,,\n",
	} {
		row := client.Row{Key: "k", Value: []byte(value), Revision: 3, CreateRevision: 2, Version: 1}
		if line := string(appendCSVRow(nil, row)); line != expected {
			t.Errorf("line of value %q is %q; expected %q", value, line, expected)
		}
	}
}
