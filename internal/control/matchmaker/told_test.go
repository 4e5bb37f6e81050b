package matchmaker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/replica"
)

// A fakeTail has what a handler may have read only while kept is set.
type fakeTail struct{ kept, stalled bool }

var errNotKept = errors.New("the stores lack it")

func (f *fakeTail) Await(context.Context) error {
	if !f.kept {
		return errNotKept
	}
	return nil
}

func (f *fakeTail) Stalled() error {
	if f.stalled {
		return errNotKept
	}
	return nil
}

func (f *fakeTail) Told() *replica.Still { return nil }

func TestNothingIsToldThatTheStoresLack(t *testing.T) {
	answers := map[string]func(http.ResponseWriter){
		"a body":   func(w http.ResponseWriter) { _, _ = io.WriteString(w, "news") },
		"a status": func(w http.ResponseWriter) { w.WriteHeader(http.StatusNotFound) },
		"a header": func(w http.ResponseWriter) { w.Header().Set("News", "news") },
		"a flush":  func(w http.ResponseWriter) { _ = http.NewResponseController(w).Flush() },
	}
	for path, held := range map[string]bool{
		api.TasksSubmitProcedure: true, api.CustodyTombstonesProcedure: true, api.WarmthOrdersProcedure: true, api.LoginExchangeProcedure: true, "/tess.v1.Later/Call": true,
		api.GridJoinProcedure: false, api.OverviewGridProcedure: false, api.AdminIssueTokenProcedure: false, api.DispatchPushProcedure: false,
	} {
		for what, answer := range answers {
			for _, tail := range []fakeTail{{kept: true}, {}, {stalled: true}} {
				w, ran, body := httptest.NewRecorder(), false, strings.NewReader("request")
				onceKept(&tail, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { ran = true; answer(w) })).ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, body))
				if !ran && body.Len() > 0 {
					t.Errorf("%s was refused unread", path)
				}
				refused := w.Code == http.StatusServiceUnavailable && strings.Contains(w.Body.String(), errNotKept.Error())
				if refused != (held && !tail.kept) || refused && strings.Contains(w.Body.String()+w.Header().Get("News"), "news") || ran == (held && tail.stalled) {
					t.Errorf("%s with %s and %+v: ran is %t, and the answer %d %v %q", path, what, tail, ran, w.Code, w.Header(), w.Body)
				}
			}
		}
	}
}

func TestAnAnswerThatHasBegunIsBrokenOff(t *testing.T) {
	tail, w := &fakeTail{kept: true}, httptest.NewRecorder()
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, http.ErrAbortHandler) || w.Body.String() != "first" {
			t.Errorf("it ended with %v after %q", err, w.Body)
		}
	}()
	onceKept(tail, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "first")
		tail.kept = false
		_, _ = io.WriteString(w, "second")
	})).ServeHTTP(w, httptest.NewRequest(http.MethodPost, api.TasksJobsProcedure, nil))
}

// A failingTail fails every wait so.
type failingTail struct {
	fakeTail
	err error
}

func (f *failingTail) Await(context.Context) error { return f.err }

func TestAnAdminsEmptyAnswerWaitsForTheStoresToo(t *testing.T) {
	for err, want := range map[error]string{nil: "200 ", errNotKept: "200 true", logtail.ErrReplaced: "503 "} {
		w := httptest.NewRecorder()
		onceKept(&failingTail{err: err}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(w, httptest.NewRequest(http.MethodPost, api.AdminRevokeProcedure, nil))
		if got := fmt.Sprint(w.Code, " ", w.Header().Get(api.UnkeptHeader)); got != want {
			t.Errorf("after %v, the status and the warning are %q", err, got)
		}
	}
}
