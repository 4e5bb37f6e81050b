package dial

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const never = time.Hour

// A member is a matchmaker as its callers see it.
type member struct {
	handshake time.Duration
	refuses   bool   // connections
	silent    bool   // once connected
	wedged    bool   // it answers only pings
	status    int    // if not 200
	leader    string // to which it forwards

	mu           sync.Mutex
	dials, calls int
}

func (m *member) count(n *int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	*n++
}

func (*member) Err() error    { return nil }
func (*member) InFlight() int { return 0 }
func (*member) Close() error  { return nil }

func (m *member) RoundTrip(r *http.Request) (*http.Response, error) {
	m.count(&m.calls)
	if m.wedged {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	if body, _ := io.ReadAll(r.Body); m.silent || string(body) != "question" {
		time.Sleep(MatchmakerSilence)
		return nil, errors.New("silent")
	}
	return &http.Response{StatusCode: max(m.status, http.StatusOK), Header: http.Header{LeaderHeader: {m.leader}}, Body: http.NoBody}, nil
}

// inGroup gives test a way to make n calls at once, which begin with the member "a". That returns how long they took.
func inGroup(t *testing.T, group map[string]*member, test func(call func(n int) (time.Duration, error))) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(connectTimeout) // for the dials that are left
		f := newFailover(func() []string { return slices.Sorted(maps.Keys(group)) }, func(ctx context.Context, address string) (connection, error) {
			m := group[address]
			m.count(&m.dials)
			if m.refuses {
				return nil, errors.New("refused")
			}
			select {
			case <-time.After(m.handshake):
				return m, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		f.current = "a"
		test(func(n int) (time.Duration, error) {
			time.Sleep(time.Millisecond)
			began, errs := time.Now(), make([]error, n)
			var calls sync.WaitGroup
			for i := range n {
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), never)
					defer cancel()
					req, _ := http.NewRequestWithContext(ctx, http.MethodPost, MatchmakerURL, strings.NewReader("question"))
					resp, err := f.RoundTrip(req)
					errs[i] = err
					if err == nil {
						resp.Body.Close()
					}
				})
			}
			calls.Wait()
			return time.Since(began), errors.Join(errs...)
		})
	})
}

func TestAFrozenLeaderIsWaitedForOnce(t *testing.T) {
	a, b, c := &member{silent: true}, &member{status: http.StatusServiceUnavailable}, &member{status: http.StatusServiceUnavailable}
	inGroup(t, map[string]*member{"a": a, "b": b, "c": c}, func(call func(int) (time.Duration, error)) {
		for range 10 {
			if _, err := call(1); err != nil {
				t.Error(err)
			}
		}
	})
	if a.calls != 1 || b.calls != 5 || c.calls != 5 {
		t.Errorf("the members got %d, %d and %d calls", a.calls, b.calls, c.calls)
	}
}

func TestCallsShareOneDialAndASlowOneIsLeftToFinish(t *testing.T) {
	const slow = 4 * time.Second
	group := map[string]*member{"a": {handshake: slow}, "b": {handshake: slow}, "c": {handshake: slow}}
	inGroup(t, group, func(call func(int) (time.Duration, error)) {
		if took, err := call(50); err != nil || took != slow {
			t.Errorf("the calls took %v: %v", took, err)
		}
	})
	for name, m := range group {
		if m.dials != 1 {
			t.Errorf("%s was dialled %d times", name, m.dials)
		}
	}
}

func TestAMemberThatDoesNotConnectIsPassedOver(t *testing.T) {
	inGroup(t, map[string]*member{"a": {handshake: never}, "b": {refuses: true}, "c": {}}, func(call func(int) (time.Duration, error)) {
		if took, err := call(5); err != nil || took != dialWait {
			t.Errorf("the calls took %v: %v", took, err)
		}
	})
}

func TestAFollowerForwardsCallsWhileTheLeaderIsSlowToConnect(t *testing.T) {
	follower, leader := &member{leader: "c"}, &member{handshake: 5 * time.Second}
	inGroup(t, map[string]*member{"a": follower, "b": {handshake: never}, "c": leader}, func(call func(int) (time.Duration, error)) {
		for range 20 {
			if took, err := call(1); err != nil || took > 0 {
				t.Errorf("a call waited %v: %v", took, err)
			}
			time.Sleep(time.Second / 2)
			synctest.Wait() // for a dial that ends at this very moment
		}
	})
	if leader.dials != 1 || leader.calls < 10 {
		t.Errorf("the leader got %d dials and %d calls", leader.dials, leader.calls)
	}
}

func TestACallFailsOnceEveryMemberHasAndTheNextTriesAgain(t *testing.T) {
	b := &member{refuses: true}
	inGroup(t, map[string]*member{"a": {handshake: never}, "b": b, "c": {silent: true}}, func(call func(int) (time.Duration, error)) {
		if took, err := call(5); err == nil || took != connectTimeout {
			t.Errorf("the calls took %v: %v", took, err)
		}
		b.refuses = false
		if _, err := call(1); err != nil {
			t.Error(err)
		}
	})
}

func TestAMemberThatAnswersOnlyPingsIsLeft(t *testing.T) {
	inGroup(t, map[string]*member{"a": {wedged: true}, "b": {}}, func(call func(int) (time.Duration, error)) {
		_, first := call(5)
		if _, err := call(1); first == nil || err != nil {
			t.Errorf("the calls gave %v, and then %v", first, err)
		}
	})
}
