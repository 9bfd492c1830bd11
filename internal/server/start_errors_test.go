package server

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
)

func TestCertificateOutsideValidityPeriodPermitsRestart(t *testing.T) {
	options, authority := newTestOptions(t), certificates.Authority(t.TempDir())
	identity := certificates.Identity{Role: certificates.RoleNode, Name: options.Name}
	if _, err := authority.Create(time.Hour); err != nil {
		t.Fatal(err)
	}
	if _, err := authority.Issue(identity, []string{"127.0.0.1"}, time.Nanosecond); err != nil {
		t.Fatal(err)
	}
	options.TLS = authority.GetFiles(identity)
	if err := Run(t.Context(), options, nil); cutlinev1.FindError(err) != nil || !strings.Contains(err.Error(), "has expired") {
		t.Errorf("error is %v, expected an expiry without an error code", err)
	}
	options.TLS.CertFile += ".missing"
	requireInvalid(t, Run(t.Context(), options, nil), "no such file")
}

func TestDiskFaultPermitsRestart(t *testing.T) {
	if err := classifyStartError("create", &fs.PathError{Err: syscall.ENOSPC}); cutlinev1.FindError(err) != nil {
		t.Errorf("error is %v, expected no error code", err)
	}
	requireInvalid(t, classifyStartError("create", &fs.PathError{Err: syscall.ENOTDIR}), "not a directory")
}
