package store

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/data/content"
)

func TestTheReadingOfADroppedFileOutlivesItsRequestsAndTellsOfAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rs, readings := &recalls{life: t.Context()}, 0
		read := func(ctx context.Context, moved func()) (member, error) { // after a silence
			readings++
			time.Sleep(10 * time.Second)
			for range 600 {
				moved()
				time.Sleep(time.Second / 2)
			}
			return member{}, ctx.Err()
		}
		ask := func(blocks string, limit time.Duration) (stalled bool, err error) {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			r, w := httptest.NewRequestWithContext(ctx, http.MethodGet, "/?from=0&beat=1000&delay=true&blocks="+blocks, nil), httptest.NewRecorder()
			r.SetPathValue("file", "1")
			content.Handler(func(ctx context.Context, req content.Request, out *content.Sender) error {
				_, err = rs.await(ctx, "skim", 15*time.Second, req, out, read)
				return nil
			}).ServeHTTP(w, r)
			return strings.ContainsRune(w.Body.String(), rune(content.Stalled)), err
		}
		if _, err := ask("1", time.Second); !errors.Is(err, content.ErrDelayed) {
			t.Errorf("a request for blocks: %v", err)
		}
		if stalled, _ := ask("0", 20*time.Second); !stalled {
			t.Error("the silence was not told")
		}
		if stalled, err := ask("0", time.Hour); stalled || err != nil || readings != 1 {
			t.Errorf("stalled is %t after %d readings: %v", stalled, readings, err)
		}
	})
}
