package node

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/folder"
)

// leader answers with its mark, and keeps what it was told.
type leader struct {
	mark *api.Mark
	told *api.History
}

func (l *leader) RoundTrip(r *http.Request) (*http.Response, error) {
	l.told = api.HistoryOf(r.Header)
	resp := &http.Response{Header: http.Header{}, Body: http.NoBody}
	if l.mark != nil {
		api.SetHistory(resp.Header, &api.History{Newest: l.mark})
	}
	return resp, nil
}

func (l *leader) answer(w *witness, m *api.Mark) error {
	l.mark = m
	resp, err := w.RoundTrip(httptest.NewRequest(http.MethodGet, "/", nil))
	if err == nil {
		err = resp.Body.Close()
	}
	return err
}

func TestAServerTellsTheNewestHistoryItHasSeenAndNeverGoesBack(t *testing.T) {
	l := new(leader)
	w := &witness{next: l}
	newest, restored := &api.Mark{Group: 1, Term: 3, Index: 20}, &api.Mark{Group: 2, Term: 2, Index: 2}
	for _, m := range []*api.Mark{{Group: 1, Term: 2, Index: 9}, newest, {Group: 1, Term: 3, Index: 19}, nil, restored} {
		if err := l.answer(w, m); err != nil {
			t.Fatal(err)
		}
	}
	if !proto.Equal(l.told, &api.History{Newest: newest}) {
		t.Errorf("before the restore it told %v", l.told)
	}
	if l.answer(w, newest) == nil {
		t.Error("it took an answer from the group that it had left")
	}
	if !proto.Equal(l.told, &api.History{Newest: restored, LeftGroups: []uint64{1}}) {
		t.Errorf("after the restore it told %v", l.told)
	}
}

func TestWhatAServerHasSeenOutlastsARestartUnlessItIsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seen := &api.History{Newest: &api.Mark{Group: 1, Term: 2, Index: 9}}
		n := &Node{Role: api.Role_ROLE_STORE, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), witness: &witness{seen: seen}}
		var err error
		if n.Folder, err = folder.Open(n.Dir); err != nil {
			t.Fatal(err)
		}
		defer n.Folder.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := n.keepHistory(ctx); err != nil || !proto.Equal(n.loadHistory(), seen) {
			t.Fatalf("saving gave %v, and loading %v", err, n.loadHistory())
		}
		raw := marshalHistory(seen)
		raw[len(raw)-5] ^= 0x40
		if err := os.WriteFile(filepath.Join(n.Dir, HistoryFile), raw, 0o600); err != nil || n.loadHistory() != nil {
			t.Errorf("writing gave %v, and loading %v", err, n.loadHistory())
		}
	})
}

func TestAHandlersPanicIsLoggedAsAnError(t *testing.T) {
	var log bytes.Buffer
	defer func() {
		if recover() == nil || !strings.Contains(log.String(), "level=ERROR") || !strings.Contains(log.String(), "boom") {
			t.Errorf("the log has %q", &log)
		}
	}()
	h := logPanics(slog.New(slog.NewTextHandler(&log, nil)), http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("boom") }))
	h.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
}
