// Package contenttest helps tests of the block protocol.
package contenttest

import (
	"maps"
	"net/http"
	"net/http/httptest"
)

// As06 makes a server of blocks answer as release 0.6 did, which knew only wide ones.
func As06(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		query.Del("from")
		r.URL.RawQuery = query.Encode()
		reply := httptest.NewRecorder()
		h.ServeHTTP(reply, r)
		maps.Copy(w.Header(), reply.Header())
		w.Header().Del("Tess-Block-Size")
		w.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(w) // the client will say
	})
}
