// Package web serves the grid's web page from every matchmaker, and carries it to a browser.
//
// The page is an ordinary client of the API: it calls the leader with the visitor's own token, so
// it can show nothing that the command line would not, and it holds no lock that matching needs.
// Each view makes a bounded number of calls of bounded size, however long the queue is.
package web

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"html/template"
	"net/http"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

// Path is where a matchmaker serves the page. All links in it are relative.
const Path = "/web/"

//go:embed assets
var assets embed.FS

type server struct {
	grid      *client.Client
	history   *history
	templates *template.Template
}

func parseTemplates() *template.Template {
	return template.Must(template.New("").Funcs(templateFuncs()).ParseFS(assets, "assets/*.html"))
}

// Mount adds the page to a matchmaker, and returns the loop that records the regions' history.
func Mount(n *node.Node) func(context.Context) error {
	s := &server{
		grid:      client.Over(n.Dialer, n.MatchmakerAddresses).WithPatience(3 * time.Second),
		history:   &history{},
		templates: parseTemplates(),
	}
	n.Handle(Path, s.handler(), auth.Control, api.Role_ROLE_USER, api.Role_ROLE_ADMIN)
	n.Handle("GET "+historyPath, s.history, auth.Control, api.Role_ROLE_MATCHMAKER)
	return func(ctx context.Context) error {
		defer s.grid.Close()
		var inheriting sync.WaitGroup
		defer inheriting.Wait()
		inheriting.Go(func() { s.history.inherit(ctx, n) })
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(sampleEvery):
			}
			// A sample that is missed leaves a gap in the charts.
			if state, err := s.grid.As(n.Token(auth.Control)).Overview.Grid(ctx, &api.GridRequest{}); err == nil {
				s.history.record(time.Now(), state.GetRegions())
			}
		}
	}
}

// visit is one request for a view.
type visit struct {
	*client.Client
	query url.Values
	who   *api.Claims
}

// page is what the frame around every view needs.
type page struct {
	Title, Tab, User string
	Refresh          int // seconds; 0 is never
	View             any
	once             bool // its request is not to be repeated
}

func (s *server) handler() http.Handler {
	mux := http.NewServeMux()
	for route, view := range map[string]struct {
		template string
		load     func(context.Context, visit) (page, error)
	}{
		"{$}": {"tasks", tasksView}, "task": {"task", taskView}, "job": {"job", jobView},
		"outputs": {"outputs", outputsView}, "grid": {"grid", s.gridView}, "datasets": {"datasets", datasetsView},
		"report": {"report", reportView},
	} {
		mux.HandleFunc("GET "+Path+route, func(w http.ResponseWriter, r *http.Request) {
			v := visit{s.grid.As(auth.Bearer(r)), r.URL.Query(), auth.Caller(r.Context())}
			p, err := view.load(r.Context(), v)
			p.User = v.who.GetName()
			render(w, s.templates, view.template, p, err)
		})
	}
	for _, name := range []string{"style.css", "refresh.js"} {
		mux.HandleFunc("GET "+Path+name, func(w http.ResponseWriter, r *http.Request) {
			http.ServeFileFS(w, r, assets, "assets/"+name)
		})
	}
	return mux
}

func render(w http.ResponseWriter, templates *template.Template, name string, p page, failure error) {
	status := http.StatusOK
	if failure != nil {
		name, status, p.Title, p.View = "error", http.StatusServiceUnavailable, "Cannot show this", failure.Error()
		if p.once {
			p.Title = "That did not work"
		}
		if rpc, ok := errors.AsType[*connect.Error](failure); ok {
			p.View = rpc.Message()
		}
		switch connect.CodeOf(failure) {
		case connect.CodeNotFound, connect.CodeInvalidArgument:
			status = http.StatusNotFound
		case connect.CodePermissionDenied, connect.CodeUnauthenticated:
			status = http.StatusForbidden
		default:
			if !p.once {
				p.Refresh = 5
			}
		}
	}
	var html bytes.Buffer
	if err := templates.ExecuteTemplate(&html, name, p); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_, _ = html.WriteTo(w)
}
