package textfile

import (
	"strings"
	"testing"
)

func TestALongLineIsReadOrRefused(t *testing.T) {
	long := strings.Repeat("a", 1<<16)
	if text, err := ReadAll(strings.NewReader(long + "\r" + long + "\r\nb")); string(text) != long+"\n"+long+"\nb\n" {
		t.Errorf("it read %d bytes, %v", len(text), err)
	}
	if _, err := ReadAll(strings.NewReader("\ufeff" + strings.Repeat("a", int(MaxLine)+1))); err == nil || !strings.Contains(err.Error(), "line 1 is longer") {
		t.Errorf("one that is too long gave %v", err)
	}
}
