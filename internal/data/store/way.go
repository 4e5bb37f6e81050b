package store

import (
	"io"
	"net/http"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
)

// ways serves storeclient.WayPath.
type ways struct {
	directory func() *api.Directory
	claimed   sync.Map // by site and region, until when a machine under notice has the way
}

func (ws *ways) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	query, d := r.URL.Query(), ws.directory()
	way := [2]string{d.Site(query.Get("site")).GetName(), d.Region(query.Get("region")).GetName()}
	if query.Has("notice") {
		ws.claimed.Store(way, time.Now().Add(liveness.Patience(d.Lease())*2/3)) // two of its beats
	} else if until, ok := ws.claimed.Load(way); ok && time.Now().Before(until.(time.Time)) {
		_, _ = io.WriteString(w, storeclient.Yield) // a caller that has gone waits for nobody
	}
}
