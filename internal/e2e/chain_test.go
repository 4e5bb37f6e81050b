package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
)

// Each stage's last step waits for a file, so that the faults fall while it is under way. The fit is
// each variation's mean, in the order in which TESS_INPUTS names them.
const (
	skimScript = `case $1 in *f7) until [ -e "$2/skim" ]; do sleep 0.05; done; esac; awk '$1 % 3 == 0' "$1" > kept`
	histScript = `[ $3 != down ] || until [ -e "$2/hist" ]; do sleep 0.05; done
awk -v v=$3 '{ n[$1 % 10 + (v == "up") - (v == "down")]++ } END { for (b in n) print b, n[b] }' "$1" > h`
	addScript = `out=$1; shift; awk '{ n[$1] += $2 } END { for (b in n) print b, n[b] }' "$@" > "$out"`
	fitScript = `for v in $(echo "$TESS_INPUTS" | grep -o '"syst":"[a-z]*' | cut -d'"' -f4); do
awk -v v=$v '{ n += $2; sum += $1 * $2 } END { printf "%s %d %.4f\n", v, n, sum / n }' "$1"; shift; done > fit`
)

func TestAChainFinishesWithNoClientThroughAFailoverAndReclaims(t *testing.T) {
	t.Parallel()
	gate := t.TempDir()
	if err := os.Chmod(gate, 0o755); err != nil {
		t.Fatal(err)
	}
	shape := gridtest.Small()
	shape.Pilots, shape.Slots, shape.Mounts = 3, 2, []string{gate}
	g := gridtest.Start(t, shape)
	var kept, sum float64
	for file := range 8 {
		var text []byte
		for event := range 200 {
			value := (file*200 + event) * (event + 7) % 1009
			text = fmt.Appendln(text, value)
			if value%3 == 0 {
				kept, sum = kept+1, sum+float64(value%10)
			}
		}
		g.Write(g.Archive, fmt.Sprint("events/f", file), text)
	}
	g.Run("dataset", "add", "events", "events/f*")
	for name, script := range map[string]string{"skim.sh": skimScript, "hist.sh": histScript, "add.sh": addScript, "fit.sh": fitScript} {
		g.Write(g.Work, name, []byte(script))
	}

	skim := g.Run("submit", "--dataset", "events", "--files-per-job", "2", "--send", "skim.sh", "--output", "kept", "--keep-steps",
		"--", "sh", "skim.sh", "{input}", gate)
	hists := g.Run("submit", "--input-task", skim, "--glob", "kept", "--files-per-job", "2", "--each", "syst=nominal,up,down",
		"--send", "hist.sh", "--send", "add.sh", "--output", "h", "--merge", "sh add.sh {output} {parts}", "--", "sh", "hist.sh", "{input}", gate, "{syst}")
	merged := g.Run("merge", hists, "--output", "h", "--fan-in", "2", "--", "sh", "add.sh", "{output}", "{parts}")
	fit := g.Run("submit", "--input-task", merged, "--gather", "--send", "fit.sh", "--output", "fit", "--", "sh", "fit.sh", "{inputs}")
	// From here on a client only looks, and the files that were sent are gone.
	for _, script := range must(filepath.Glob(filepath.Join(g.Work, "*.sh"))) {
		if err := os.Remove(script); err != nil {
			t.Fatal(err)
		}
	}

	g.Eventually("the skim is nearly done", func() bool { return status(t, g, skim).GetCommitted() == 3 })
	leader := must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).GetLeader()
	g.Write(gate, "skim", nil)
	g.Kill(leader) // about when it would start the histograms
	g.Eventually("histograms run", func() bool { s := status(t, g, hists); return s.GetCommitted() > 0 && s.GetRunning() >= 3 })
	pilots := named(g, "pilot")
	for _, name := range pilots {
		g.Signal(name, syscall.SIGTERM)
	}
	for _, name := range pilots {
		g.Wait(name)
	}
	g.Write(gate, "hist", nil)
	startNodes(t, g, pilots...)

	g.Eventually("the fit is done", func() bool { return status(t, g, fit).GetState() == client.Done })
	g.Run("get", fit, "out")
	mean := sum / kept
	want := fmt.Sprintf("nominal %.0f %.4f\nup %.0[1]f %.4[3]f\ndown %.0[1]f %.4[4]f\n", kept, mean, mean+1, mean-1)
	if got := string(must(os.ReadFile(filepath.Join(g.Work, "out/0/fit")))); got != want {
		t.Errorf("the fit is\n%swant\n%s", got, want)
	}
	var manifest client.Manifest
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(g.Work, "out", client.ManifestName))), &manifest); err != nil || !manifest.Complete || len(manifest.Code) != 4 {
		t.Errorf("the manifest is %+v, %v", manifest, err)
	}
	reclaimed := false
	for job, err := range g.Admin.Jobs(t.Context(), must(strconv.ParseUint(hists, 10, 64)), "") {
		for _, a := range must(job, err).GetAttempts() {
			reclaimed = reclaimed || a.GetOutcome() == api.Outcome_OUTCOME_RECLAIMED
		}
	}
	if !reclaimed {
		t.Error("no histogram was reclaimed")
	}
}
