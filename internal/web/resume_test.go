package web

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestADownloadGoesOnFromAnotherCopyOnlyIfItsStartWasSound(t *testing.T) {
	for _, c := range []struct {
		readings []string
		sent     string
		err      error
	}{
		{[]string{"ab", "abcd", "abcdef"}, "abcdef", nil},
		{[]string{"aX", "abcdef"}, "aX", errChanged},
		{[]string{"abc", "ab"}, "abc", io.ErrUnexpectedEOF},
	} {
		var sent strings.Builder
		left := c.readings
		err := resuming(&sent, func(w io.Writer) error {
			reading := left[0]
			left = left[1:]
			if _, err := io.WriteString(w, reading); err != nil || reading == "abcdef" {
				return err
			}
			return io.ErrUnexpectedEOF
		})
		if sent.String() != c.sent || !errors.Is(err, c.err) {
			t.Errorf("%q gave %q, %v", c.readings, sent.String(), err)
		}
	}
}
