package blockstore

import "testing"

func TestRoomIsWithheldWithinALimitAndForAWhile(t *testing.T) {
	const capacity = 64 << 20
	s := open(t, t.TempDir(), capacity)
	defer s.Close()
	s.Withhold(capacity / 4)
	wantRoom := func(beside int64) {
		t.Helper()
		if got, want := s.Room(), Room(capacity, beside); got != want {
			t.Errorf("there is room for %d bytes, want %d", got, want)
		}
	}
	must(t, s.Reserve(8<<20))
	wantRoom(12 << 20)
	must(t, s.Reserve(6<<20))
	s.Release(12 << 20)
	wantRoom(capacity / 4)
	s.peakAt = s.peakAt.Add(-2 * peakFor)
	wantRoom(3 << 20)
}
