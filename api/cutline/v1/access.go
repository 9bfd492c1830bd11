package cutlinev1

import (
	"regexp"
	"strings"
)

const (
	// AdminPrincipal is the built-in principal that may do everything.
	AdminPrincipal = "admin"
	// DefaultLimitPrincipal stands for every principal without a rate limit of its own.
	DefaultLimitPrincipal = "*"
	// MaxAccessChanges bounds the grants and limits of an UpdateAccessRequest.
	MaxAccessChanges = 4096
)

// A common name has at most 64 characters (RFC 5280), and is also part of file names.
var principalPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// ValidatePrincipal returns an error unless name can be the name of a principal.
func ValidatePrincipal(name string) *Error {
	if !principalPattern.MatchString(name) {
		return newInvalid("name %.100q must have 1 to 64 ASCII letters, digits or any of ._@- and start with a letter or digit", name)
	}
	return nil
}

// GetName returns "none", "read", "write" or "admin".
func (level AccessLevel) GetName() string {
	return strings.ToLower(strings.TrimPrefix(level.String(), "ACCESS_LEVEL_"))
}

// Validate checks everything about the request that does not depend on the current rules.
func (r *UpdateAccessRequest) Validate() *Error {
	changeCount := len(r.GetGrants()) + len(r.GetLimits()) + len(r.GetPrincipals()) + len(r.GetDefaultNamespaces())
	if changeCount == 0 || changeCount > MaxAccessChanges {
		return newInvalid("the request has %d grants and limits; it must have 1 to %d", changeCount, MaxAccessChanges)
	}
	if byteCount := r.SizeVT(); byteCount > MaxValueBytes {
		return newInvalid("the request has %d bytes; the limit is %d", byteCount, MaxValueBytes)
	}
	for _, grant := range r.Grants {
		if err := validateChangedPrincipal(grant.GetPrincipal()); err != nil {
			return err
		}
		if len(grant.Prefix) > MaxKeyBytes {
			return newInvalid("prefix has %d bytes; the limit is %d", len(grant.Prefix), MaxKeyBytes)
		}
		if grant.Level < AccessLevel_ACCESS_LEVEL_NONE || grant.Level > AccessLevel_ACCESS_LEVEL_ADMIN {
			return newInvalid("access level %d is not supported", grant.Level)
		}
	}
	for _, name := range r.Principals {
		if err := validateChangedPrincipal(name); err != nil {
			return err
		}
	}
	for _, selection := range r.DefaultNamespaces {
		if err := validateChangedPrincipal(selection.GetPrincipal()); err != nil {
			return err
		}
		if err := ValidateNamespaceName(selection.Namespace); err != nil && selection.Namespace != "" {
			return err
		}
	}
	for _, limit := range r.Limits {
		if err := validateChangedPrincipal(limit.GetPrincipal()); err != nil && limit.GetPrincipal() != DefaultLimitPrincipal {
			return err
		}
	}
	return nil
}

func validateChangedPrincipal(name string) *Error {
	if name == AdminPrincipal {
		return newInvalid("principal %q is built in; its grant and its rate limit cannot change", name)
	}
	return ValidatePrincipal(name)
}
