package registry

import "time"

// keyUndated reports whether an old key awaits its retirement, and nothing says since when. Release 0.5 dates no rotation.
func (s *State) keyUndated() bool {
	return len(s.Masters) > 1 && s.RotatedKey != s.Directory.KeyIds[0]
}

// dateKey takes an undated rotation to have happened now, which errs towards waiting for more jobs.
func (s *State) dateKey(now time.Time) {
	if s.keyUndated() {
		s.RotatedKey, s.RotatedMs = s.Directory.KeyIds[0], now.UnixMilli()
	}
}
