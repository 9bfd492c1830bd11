package cell

import (
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// restoreOrigin gives the key that put has created its version and its writer from a backup.
func (t *transaction) restoreOrigin(put *cutlinev1.TxnPut) {
	created := t.writes[string(put.Key)]
	created.Version = max(created.Version, put.SourceVersion)
	created.Principal = cmp.Or(put.SourcePrincipal, created.Principal)
	t.writes[string(put.Key)] = created
}
