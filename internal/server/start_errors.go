package server

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// transientErrnos are faults of a disk, not of the path that a setting names.
var transientErrnos = []syscall.Errno{syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS}

// classifyStartError returns an INVALID error, after which a service manager does not restart the node, unless
// a later start can succeed with the same settings. The validity period of a certificate depends on the wall clock.
func classifyStartError(action string, err error) error {
	invalidCertificate, isCertificateError := errors.AsType[x509.CertificateInvalidError](err)
	errno, _ := errors.AsType[syscall.Errno](err)
	if isCertificateError && invalidCertificate.Reason == x509.Expired || slices.Contains(transientErrnos, errno) {
		return fmt.Errorf("%s: %w", action, err)
	}
	return newInvalid("%s: %v", action, err)
}
