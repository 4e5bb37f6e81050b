package matchmaker

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

// maxDiscarded is past the largest request.
const maxDiscarded = 1 << 30

// A keeper is what onceKept needs of logtail.Service.
type keeper interface {
	Await(context.Context) error
	Stalled() error
	Told() *replica.Still
}

// A telling is what a call's answer does while the stores lack what it may reflect.
type telling int

const (
	waits      telling = iota // and fails if they cannot take it. A call that is not named below does this
	looksBack                 // as waits, but is answered from the last state that was told if they cannot. It must read the log only by frontend.Read
	waitsIfAny                // goes out if they cannot, and says so, since an admin needs it to bring stores in
	goesOut
)

func tellingOf(path string) telling {
	switch service, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/"); {
	case service == api.AdminName:
		return waitsIfAny
	case service == api.GridName, service == api.OverviewName: // stores join by the one, and the other says what is wrong
		return goesOut
	case service == api.DispatchName, path == api.WarmthTellProcedure: // leases live on these; the dispatcher holds back its own news
		return goesOut
	case path == api.TasksStatusProcedure, path == api.TasksListTasksProcedure, path == api.TasksJobsProcedure, path == api.TasksShowProcedure,
		path == api.OutputsWhereaboutsProcedure:
		return looksBack
	}
	return waits
}

// onceKept lets no byte of h's answers out before a restore would bring back all that they can reflect.
func onceKept(tail keeper, h http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refuse := func(err error) {
			clear(w.Header())
			_ = refusals.Write(w, r, connect.NewError(connect.CodeUnavailable, err)) // fails only if the caller has gone
		}
		var begun bool
		var refusal error
		check := func() error { return tail.Await(r.Context()) }
		switch tellingOf(r.URL.Path) {
		case goesOut:
			h.ServeHTTP(w, r)
			return
		case waitsIfAny:
			check = sync.OnceValue(func() error {
				err := tail.Await(r.Context())
				if errors.Is(err, logtail.ErrReplaced) {
					return err
				} else if err != nil && !errors.Is(err, logtail.ErrNoStores) && !changesNothingOfNote(r.URL.Path) {
					w.Header().Set(api.UnkeptHeader, "true")
				}
				return nil
			})
		case waits, looksBack:
			if err := tail.Stalled(); err != nil { // so that what is refused for long has no effect
				if told := toldFor(tail, r); told != nil {
					defer told.Release()
					h.ServeHTTP(w, r.WithContext(frontend.During(r.Context(), frontend.Outage{Told: told, Cause: err})))
					return
				}
				// A caller whose body is left unread sees a broken connection, and not the cause.
				_, _ = io.CopyN(io.Discard, node.Unstalled(w, r, dial.MatchmakerSilence), maxDiscarded)
				refuse(err)
				return
			}
		}
		answer := checkedWriter{w, func() error {
			if refusal == nil {
				refusal = check()
			}
			begun = begun || refusal == nil
			return refusal
		}}
		h.ServeHTTP(answer, r)
		if !begun { // saying nothing is an answer too
			_ = answer.check()
		}
		if refusal != nil && begun {
			panic(http.ErrAbortHandler)
		} else if refusal != nil {
			refuse(refusal)
		}
	})
}

func changesNothingOfNote(path string) bool {
	return path == api.AdminGetDirectoryProcedure || path == api.AdminListTokensProcedure || path == api.AdminNoteBackupProcedure
}

func toldFor(tail keeper, r *http.Request) *replica.Still {
	if tellingOf(r.URL.Path) != looksBack {
		return nil
	}
	return tail.Told()
}

// A checkedWriter calls check before anything goes out, and drops that if it fails.
type checkedWriter struct {
	http.ResponseWriter
	check func() error
}

func (w checkedWriter) WriteHeader(code int) {
	if w.check() == nil {
		w.ResponseWriter.WriteHeader(code)
	}
}

func (w checkedWriter) Write(p []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

// Flush is what Connect looks for before it streams.
func (w checkedWriter) Flush() {
	if w.check() == nil {
		_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write fails too
	}
}

func (w checkedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func upgradeCommand() replica.Command {
	return replica.Command{Tag: queue.Tag, Data: queue.EncodeUpgrade()}
}

// shutOutOld raises the state's format once every member is of this release. From then on no older one can lead by the older rules.
func shutOutOld(ctx context.Context, log *replica.Replica, q *queue.Queue, known func(uint32) bool) {
	for tries := 1; q.Needed() < queue.Mended && dial.Pause(ctx, tries, time.Second) == nil; tries++ {
		if known(queue.Mended) {
			_, _ = log.Propose(ctx, queue.Tag, queue.EncodeMended()) // the loop sees whether it took effect
		}
	}
}

func tailProblems(tail *logtail.Service) (problems []problem) {
	texts, behind := tail.Problems()
	for _, text := range texts {
		problems = append(problems, problem{check: checkNoCommits, text: text})
	}
	if behind != "" {
		problems = append(problems, problem{check: checkSingleCopy, text: behind, counting: true})
	}
	return problems
}
