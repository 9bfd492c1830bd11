package bulk

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/muralto/cutline/client"
)

func TestAmbiguousRowIsRejected(t *testing.T) {
	const put = `{"key":"a","value":"1","type":"put"}` + "\n"
	for _, testCase := range []struct{ text, expected string }{
		{put + `{"key":"a","value":"","type":"delete"}`, `line 2: the row has the type "delete"`},
		{put + `{"Type":"DELETE","key":"a"}`, `line 2: the row has the type "delete"`},
		{"type,key,value\nput,a,1\ndelete,a,\n", `line 3: the row has the type "delete"`},
		{"a,1\nkey,value\nz,2\n", `line 1: "a,1" could be a row, but the header is on line 2`},
		{"\na,\nkey,value\n", `line 2: "a," could be a row`},
		{"a,1\n\nkey,value\n", `line 1: "a,1" could be a row`},
		{"[a],1\nkey,value\n", `line 1: "[a],1" could be a row`},
		{"a,\"b\nc\",5\nkey,value,revision\n", "could be a row, but the header is on line 3"},
		{"a,,5\nkey,value,revision\n", `line 1: "a,,5" could be a row`},
		{",1,YQ==\nkey,value,key_base64\n", `line 1: ",1,YQ==" could be a row`},
		{"key,value\na,1\nkey,value\nb,2\n", "line 3: the line repeats the header"},
		{"key,value\na,1\nKey, Value\nb,2\n", "line 3: the line repeats the header"},
		{"key,value\na,1\nvalue,key\n2,b\n", `line 3: a second header has the columns ["value" "key"]`},
		{"key,value\na,1\nkey,value_base64\nb,Mg==\n", "line 3: a second header"},
		{"key,value,revision\na,1,5\nrevision,key,value\n5,b,2\n", "line 3: a second header"},
		{"key,value,5\nkey,value,revision\n", "line 2: a second header"},
		{"key,key_base64,value_base64\na,,\n", `line 2: "value_base64" is empty`},
		{"key,value,key_base64\na,1,\nb,,\n", `line 3: "value" is empty`},
		{"key,value,revision,create_revision,version\na,,5,5,1\n", `line 2: "value" is empty`},
		{"key,create_revision,value_base64\na,5,\n", `line 2: "value_base64" is empty`},
		{"key,value,\"note\na,1,\n", `line 1: extraneous or missing " in quoted-field`},
		{"key,value,n\na,1,\n\ufeff\"b\",2,\n", "line 3: the row starts with a byte order mark"},
		{"key,value,n\na,1,\n\ufeff\"value\",key,n\n", "line 3: a second header"},
		{"key,value,\"n\n2\"\n\n\ufeff\"key\",value,\"n\n2\"\na,1\n", "line 6: the row has 2 fields"},
		{"key,value,revision,version\na,1,5,1\nTotal,,5,\n", `line 3: the row "Total" could be the totals`},
		{"key,value\na,1\nb,2\nTotal,3\n", `line 4: the row "Total" could be the totals`},
		{"key,value\na,1\nb,2\ntotal,3\n", `line 4: the row "total" could be the totals`},
		{"key,value\na,1\nb,2\nTotal ,3\n", `line 4: the row "Total " could be the totals`},
		{"key,value\na,1\nb,2\nSUM:,3\n", `line 4: the row "SUM:" could be the totals`},
		{"key,value,revision,version\na,1,5,1\nTotal,,,1\n", `line 3: the row "Total" could be the totals`},
		{"key,value,revision,version\nTotal,,1.8E+16,10\n", `line 2: the row "Total" could be the totals`},
		{"a,\n\nkey,value\nb,2\n", `line 1: "a," could be a row`},
		{"a;1\nkey,value\nb,2\n", `line 1: "a;1" could be a row`},
		{"a,1\nkey,note,value\nb,,2\n", "give --header-line 2"},
		{"\ufeffkey,value\na,1\n\ufeffb,2\n", "line 3: the row starts with a byte order mark"},
		{"key,value\na,1\r\r\n", "line 2: the row has a carriage return"},
		{"key,value\na,1\n~cutline/leases/0000000000000001,2\n", "line 3: key \"~cutline/leases/0000000000000001\" has the prefix"},
		{"key, value\na,1\nb,  2\n", `line 3: the value "  2" has spaces around it`},
		{"key |value\na   |1\n", `line 2: the key "a   " has spaces around it`},
		{"key, value\na, \"1\"\n", "give --padding trim"},
	} {
		rows, err := parseRows(t, testCase.text, nil)
		if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%q: rows are %q, error %v; expected %q", testCase.text, rows, err, testCase.expected)
		}
	}
}

func TestUnambiguousRowIsStoredExactly(t *testing.T) {
	type rows = map[string]string
	for _, testCase := range []struct {
		text     string
		padding  Padding
		expected rows
	}{
		{"key,value\n a ,  1 \n\" \",\n , \n", PaddingDefault, rows{" a ": "  1 ", " ": ""}},
		{"key, value\na,  1 \n", PaddingKeep, rows{"a": "  1 "}},
		{"value, key\n\n \" 1\n\", a \n 2 , \"b \"\n , c", PaddingTrim, rows{"a": " 1\n", "b ": "2", "c": ""}},
		{"key, value\nb, \"é, \"\"x\"\"\"\na, 1\nc, \n", PaddingTrim, rows{"a": "1", "b": `é, "x"`, "c": ""}},
		{"note\tkey\tvalue\n\t a\t1 \n", PaddingTrim, rows{"a": "1"}},
		{"key,value,revision\nkey,value,5\nvalue,key,6\n", PaddingDefault, rows{"key": "value", "value": "key"}},
		{"key,value\na,1\n\ufeffkey,value\nb,2\n", PaddingDefault, rows{"a": "1", "b": "2"}},
		{"key,value,note\na,1,\nKey,Value,Note\n", PaddingDefault, rows{"a": "1"}},
		{"key,value,create_revision,value_base64\na,,5,\n", PaddingDefault, rows{"a": ""}},
		{"key,value,\"Note\n(optional)\"\na,1,\n", PaddingDefault, rows{"a": "1"}},
		{"Title\n\"Note\r\n(optional)\";key;value\r\n;a;1\r\n", PaddingDefault, rows{"a": "1"}},
		{"key,value,\"Note\r(optional)\"\ra,\"1\r2\",\r", PaddingDefault, rows{"a": "1\r2"}},
		{"\ufeff\"key\",\"value\"\na,1\n\ufeff\"key\",\"value\"\nb,2\n", PaddingDefault, rows{"a": "1", "b": "2"}},
		{"key,value\na,\"1\n\ufeff\"\"\"\n", PaddingDefault, rows{"a": "1\n\ufeff\""}},
		{"key,value\n~cutline/etcd/r00/1/state,1\na,1\n", PaddingDefault, rows{"a": "1"}},
		{"Title,,\nkey,value,revision\na,1,5\n", PaddingDefault, rows{"a": "1"}},
		{"key,value,revision,version\nTotal,,5,1\n", PaddingDefault, rows{"Total": ""}},
		{"key,value\r\r\na,\"1\r\n2\"\r\r\nb,\r\r\n", PaddingDefault, rows{"a": "1\n2", "b": ""}},
		{"key,value\ra,\"1\r\n2\"\r\rb,\"1\r2\n\"\r", PaddingDefault, rows{"a": "1\r\n2", "b": "1\r2\n"}},
		{"key,value\n\"\ufeffa\",\ufffd\n", PaddingDefault, rows{"\ufeffa": "\ufffd"}},
		{"sep=;\nkey;value\na;1\n", PaddingDefault, rows{"a": "1"}},
		{"key,value,type\na,allow,delete\nb,,put\n", PaddingDefault, rows{"a": "allow", "b": ""}},
		{`{"key":"a","value":"","type":7}`, PaddingDefault, rows{"a": ""}},
		{"key,value\na,\"1\r\n2\"\nb,\"1\n2\r\n\"\r\n", PaddingDefault, rows{"a": "1\r\n2", "b": "1\n2\r\n"}},
		{"key,value\r\na,\"1\r\n2\"\r\nb,\"1\n2\"\r\n", PaddingDefault, rows{"a": "1\n2", "b": "1\n2"}},
	} {
		actual, err := parseRowsWithOptions(t, testCase.text, ImportOptions{Padding: testCase.padding})
		if err != nil || !maps.Equal(actual, testCase.expected) {
			t.Errorf("%q: rows are %q, error %v; expected %q", testCase.text, actual, err, testCase.expected)
		}
	}
}
