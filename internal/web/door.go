package web

import (
	"crypto/rand"
	"crypto/subtle"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"

	"example.org/tess/client"
)

// Door returns a handler, for a loopback port, that lets a browser read the page as c's user, and
// the secret path under which it does.
//
// A browser trusts neither the grid's authority nor its names, and should never hold the user's
// token. The secret keeps out the machine's other users and other web sites. It is in the path
// because a cookie would go to every port of the machine.
func Door(c *client.Client) (handler http.Handler, path string) {
	web, base, _ := c.Connect()
	matchmaker, _ := url.Parse(base)
	secret := strings.ToLower(rand.Text())
	proxy := &httputil.ReverseProxy{
		Transport: web.Transport,
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.Header = http.Header{}
			r.SetURL(matchmaker)
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, "The grid is unreachable for now: "+err.Error(), http.StatusBadGateway)
		},
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given, view, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if subtle.ConstantTimeCompare([]byte(given), []byte(secret)) != 1 || r.Method != http.MethodGet ||
			strings.Contains(view, "/") || strings.HasPrefix(view, ".") {
			http.Error(w, "Open the address that tess web printed.", http.StatusNotFound)
			return
		}
		r = r.Clone(r.Context())
		r.URL.Path, r.URL.RawPath = Path+view, ""
		proxy.ServeHTTP(w, r)
	}), "/" + secret + "/"
}
