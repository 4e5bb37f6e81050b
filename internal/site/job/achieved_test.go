package job

import "testing"

func TestASaveOfTheFirstFormatIsRead(t *testing.T) {
	s, err := readNote([]byte(`{"version":1,"steps":3,"ran_ns":5}`))
	if err != nil || s.next() != 3 || s.ran != 5 || s.confine(0, 4, 100) != nil || s.confine(0, 2, 100) == nil {
		t.Errorf("got %+v, %v", s, err)
	}
}
