package access

import (
	"net/http"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// checkPath returns an error unless the caller may request path from the HTTP port.
func (r *Rights) checkPath(path string) *cutlinev1.Error {
	switch {
	case path == "/livez" || path == "/readyz":
		return nil
	case path == "/metrics":
		return r.CheckAnyGrant()
	case strings.HasPrefix(path, "/debug/"):
		return r.CheckRange(Admin, keyspace.Range{})
	default:
		return r.CheckRange(Read, keyspace.Range{})
	}
}

// WrapHandler returns a handler that checks each request before routes sees it. routes must
// redirect a path that is not clean, as http.ServeMux does.
func (g *Guard) WrapHandler(routes http.Handler) http.Handler {
	if g == nil {
		return routes
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch err := g.checkRequest(request); err.GetCode() {
		case cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED:
			routes.ServeHTTP(writer, request)
		case cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE:
			http.Error(writer, err.Message, http.StatusServiceUnavailable)
		case cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED:
			http.Error(writer, err.Message, http.StatusTooManyRequests)
		case cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED:
			writer.Header().Set("Connection", "close")
			http.Error(writer, err.Message, http.StatusUnauthorized)
		default:
			http.Error(writer, err.Message, http.StatusForbidden)
		}
	})
}

func (g *Guard) checkRequest(request *http.Request) *cutlinev1.Error {
	if request.TLS == nil {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the request does not use TLS")
	}
	caller, err := g.OpenCaller(request.Context(), *request.TLS)
	if err != nil {
		return cutlinev1.ConvertError(err)
	}
	failure := caller.GetRights().checkPath(request.URL.Path)
	if failure == nil {
		failure = caller.AdmitCall()
	}
	_ = caller.RecordFailure(failure)
	return failure
}
