package userapi_test

import (
	"encoding/json"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestTheNamesOfManyOutputsCountAgainstTheQuota(t *testing.T) {
	t.Parallel()
	g := start(t, func(s *api.Settings) { s.OutputQuotaBytes = 100_000 })
	charged := func() int {
		var row struct {
			Stored int `json:"stored_bytes"`
		}
		if out := g.Run("usage", "--by", "user", "--json"); json.Unmarshal([]byte(out), &row) != nil {
			t.Fatalf("usage: %s", out)
		}
		return row.Stored
	}
	g.Run("submit", "--wait", "--", "sh", "-c", "printf 1234 >a; : >b")
	if got := charged(); got != 4 {
		t.Errorf("a few files of 4 bytes in all are charged as %d", got)
	}
	many := g.Run("submit", "--wait", "--", "sh", "-c", "for i in $(seq 1000); do : >${i}"+strings.Repeat("x", 200)+"; done")
	if got := charged(); got < 200_000 {
		t.Fatalf("names of 200 kB are charged as %d", got)
	}
	g.refuses("quota", "wait", g.Run("submit", "--", "true"))
	g.Run("rm", many+".0")
	if got := charged(); got != 4 {
		t.Errorf("after their removal, %d bytes are charged", got)
	}
}
