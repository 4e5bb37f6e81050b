package web

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"

	"connectrpc.com/connect"

	"example.org/tess/client"
)

// Proxy returns a handler, for a loopback port, that lets a browser use the page as c's user, and
// the secret path under which it does.
//
// A browser trusts neither the grid's authority nor its names, and should never hold the user's
// token. The secret keeps out the machine's other users and other web sites. It is in the path
// because a cookie would go to every port of the machine. Even a site that has learnt it cannot have the browser post a change.
func Proxy(c *client.Client) (handler http.Handler, path string) {
	web, base, _ := c.Connect()
	matchmaker, _ := url.Parse(base)
	secret := strings.ToLower(rand.Text())
	templates := parseTemplates()
	proxy := &httputil.ReverseProxy{
		Transport: web.Transport,
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.Header = http.Header{}
			r.SetURL(matchmaker)
		},
		ModifyResponse: func(resp *http.Response) error {
			// The grid's own refusal is made for programs.
			if resp.StatusCode < http.StatusBadRequest || resp.Header.Get("Content-Type") != "application/json" {
				return nil
			}
			var refusal struct{ Message string }
			if err := json.NewDecoder(resp.Body).Decode(&refusal); err != nil {
				return err
			}
			if resp.StatusCode != http.StatusUnauthorized && resp.StatusCode != http.StatusForbidden {
				return errors.New(refusal.Message)
			}
			return connect.NewError(connect.CodePermissionDenied,
				fmt.Errorf("the grid refuses your token: %s. Log in again or get a new token, and then start tess web again", refusal.Message))
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			if name := strings.TrimPrefix(r.URL.Path, Path); strings.Contains(name, ".") {
				http.ServeFileFS(w, r, assets, "assets/"+name)
				return
			}
			if connect.CodeOf(err) != connect.CodePermissionDenied {
				err = errors.New("the grid is unreachable for now: " + err.Error())
			}
			render(w, templates, "error", page{}, err)
		},
	}
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given, view, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		local := localRoutes()[r.Method+" "+view]
		if subtle.ConstantTimeCompare([]byte(given), []byte(secret)) != 1 || r.Method != http.MethodGet && local == nil ||
			strings.Contains(view, "/") || strings.HasPrefix(view, ".") {
			http.Error(w, "Open the address that tess web printed.", http.StatusNotFound)
			return
		}
		if local != nil {
			if err := local(w, r, visit{Client: c, query: r.URL.Query()}); err != nil {
				render(w, templates, "error", page{once: true}, err)
			}
			return
		}
		r = r.Clone(r.Context())
		r.URL.Path, r.URL.RawPath = Path+view, ""
		proxy.ServeHTTP(w, r)
	})), "/" + secret + "/"
}
