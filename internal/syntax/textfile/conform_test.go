package textfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestNumbersMeanWhatPeopleRead(t *testing.T) {
	for text, want := range map[string]string{
		"n: 010": "10", "n: 08": "8", `n: "2"`: "2", "n: '007'": "7", "n: 0": "0", "n: 1e3": "1000", "s: &a 010\nn: *a": "10010",
		"n: 2.5": "found 2.5, expected a whole number", `n: "x"`: "expected a whole number", "<<: {m: 1}": `unknown key "m"`,
	} {
		var v struct {
			N uint32
			S string
		}
		err := DecodeYAML([]byte(text), &v)
		if got := fmt.Sprint(v.N) + v.S; err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %s, %v; want %s", text, got, err, want)
		}
	}
}
