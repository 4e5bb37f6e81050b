package matchmaker

import (
	"net/http"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// refuseOld turns away servers and commands from before api.OldestPeer. They tell no release, but each lacks a header that
// all later ones send. A server exits at this answer. Programs that call in JSON are of no release.
func refuseOld(h http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var err error
		switch r.URL.Path {
		case api.GridJoinProcedure, api.GridWatchProcedure:
			if api.HistoryOf(r.Header) == nil {
				err = connect.NewError(connect.CodePermissionDenied, api.TooOld("this server"))
			}
		case api.TasksSubmitProcedure, api.TasksMergeProcedure:
			if r.Header.Get("Content-Type") == "application/proto" && r.Header.Get(api.CallHeader) == "" {
				err = connect.NewError(connect.CodeFailedPrecondition, api.TooOld("this tess"))
			}
		}
		if err != nil {
			_ = refusals.Write(w, r, err) // fails only if the caller has gone
			return
		}
		h.ServeHTTP(w, r)
	})
}
