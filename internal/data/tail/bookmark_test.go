package tail

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
)

// spoil edits the newest segment, which has three entries, while the store is stopped.
func spoil(t *testing.T, powerCut bool, edit func(segment []byte, second int) []byte) *feed {
	f := newFeed(t)
	f.add(100)
	second := f.segments[len(f.segments)-1]
	f.add(100)
	f.add(100)
	f.Close()
	content, err := os.ReadFile(f.segmentPath(second))
	f.check(err)
	f.check(os.WriteFile(f.segmentPath(second), edit(content, int(second.size)), 0o600))
	if powerCut {
		f.check(os.WriteFile(filepath.Join(f.dir, bookmarkFile), nil, 0o600))
	}
	f.reopen()
	return f
}

func TestLostEntriesCountAsDamageUntilALeaderHasSentThemAgain(t *testing.T) {
	for name, c := range map[string]struct {
		powerCut bool
		edit     func([]byte, int) []byte
	}{
		"a bit of an entry":  {true, func(b []byte, at int) []byte { b[at+40] ^= 1; return b }},
		"a bit of the last":  {true, func(b []byte, _ int) []byte { b[len(b)-1] ^= 1; return b }},
		"a bit of a length":  {false, func(b []byte, at int) []byte { b[at+1] ^= 1; return b }},
		"zeros":              {false, func(b []byte, at int) []byte { clear(b[at:]); return b }},
		"the end is missing": {false, func(b []byte, at int) []byte { return b[:at] }},
	} {
		f := spoil(t, c.powerCut, c.edit)
		f.send(&api.TailAppend{Leader: f.leader, Committed: f.leader.At(2, f.last)})
		if f.reopen(); !f.Standing().Damaged {
			t.Errorf("%s: it stands as %v", name, f.Standing())
		}
		had := f.last
		for f.last = f.Standing().Last.Index; f.last < had; {
			f.add(100)
		}
		if f.reopen(); f.Standing().Damaged {
			t.Errorf("%s: it has all again, and stands as %v", name, f.Standing())
		}
	}
}

func TestWhatWasNeverAcknowledgedOrIsTakenBackIsNoDamage(t *testing.T) {
	for _, left := range []int{3, recordHead, 50} {
		for _, zeros := range []bool{false, true} {
			f := spoil(t, zeros, func(b []byte, at int) []byte {
				if zeros {
					return append(b, make([]byte, left)...)
				}
				return slices.Concat(b, b[at:at+left])
			})
			if f.Standing().Damaged {
				t.Errorf("after an unfinished write of %d bytes it stands as %v", left, f.Standing())
			}
			f.send(&api.TailAppend{Leader: f.leader.At(5, 0), Claim: f.Standing(), After: f.leader.At(2, 2), Entries: []*api.TailEntry{{Term: 4}}})
			f.send(&api.TailAppend{Leader: f.leader.At(6, 0), Claim: f.Standing(), After: f.leader.At(2, 2), Entries: []*api.TailEntry{{Term: 3}}})
			if f.reopen(); f.Standing().Damaged {
				t.Errorf("after a leader has replaced entries it stands as %v", f.Standing())
			}
		}
	}
}

func TestAStoreRemembersWhenItWasLedButNotWhatWaitedForItToWake(t *testing.T) {
	f, c := newFeed(t), new(call)
	for _, ms := range []int64{1000, 2000, 3000, 60_000, 60_001, 60_002} {
		if c.works(time.UnixMilli(ms)) {
			f.Led(ms)
		}
	}
	if f.reopen(); f.Standing().LedMs != 3000 {
		t.Errorf("it stands as %v", f.Standing())
	}
}
