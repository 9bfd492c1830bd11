package gateway

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
)

// CheckRestoreAccess is apimodel.CheckRestoreAccess with the directory by which g routes and checks requests.
func (g *Gateway) CheckRestoreAccess(attempt string) *cutlinev1.Error {
	return apimodel.CheckRestoreAccess(g.routes.Load().directory, attempt, g.GetClusterTime)
}
