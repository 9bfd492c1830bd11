package grpcapi

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestHostOrHeaderNamesNamespace(t *testing.T) {
	const invalid = "(invalid)"
	for _, test := range []struct{ authority, header, expected string }{
		{"127.0.0.1:7400", "", ""},
		{"[::1]:7400", "", ""},
		{"n1.ns.svc.cluster.local:7400", "", ""},
		{"not-cutline-ns.example.com", "", ""},
		{"acme.cutline-ns.n1.example.com:7400", "", "acme"},
		{"ACME.Cutline-NS.example.com.", "", "acme"},
		{"acme.cutline-ns:7400", "acme", "acme"},
		{"http://acme.cutline-ns.example.com:7400", "", "acme"},
		{"n1.example.com", "acme", "acme"},
		{"acme.cutline-ns.example.com", "other", invalid},
		{"cutline-ns.example.com", "", invalid},
		{".cutline-ns.example.com", "", invalid},
		{"n1.acme.cutline-ns.example.com", "", invalid},
		{"#initially=[http://acme.cutline-ns.example.com:7400]", "", invalid},
		{"#initially=[acme.cutline-ns.example.com:7400]", "", invalid},
		{"#initially=[http://n1.example.com:7400]", "", ""},
		{"user:secret@acme.cutline-ns.example.com", "", invalid},
		{"n1.example.com", "Not a name", invalid},
	} {
		headers := metadata.Pairs(":authority", test.authority)
		if test.header != "" {
			headers.Set(cutlinev1.NamespaceHeader, test.header)
		}
		name, err := findRequestedNamespace(metadata.NewIncomingContext(t.Context(), headers))
		if status.Code(err) == codes.InvalidArgument {
			name = invalid
		}
		if name != test.expected {
			t.Errorf("authority %q and header %q select %q; expected %q", test.authority, test.header, name, test.expected)
		}
	}
}
