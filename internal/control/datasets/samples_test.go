package datasets_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"example.org/tess/api"
)

// eras makes a dataset of one file for each name, which holds that name.
func (g grid) eras(names ...string) {
	for _, name := range names {
		g.Write(g.Archive, name, []byte(name+" "))
		g.Run("dataset", "add", name, name)
	}
}

// merges checks what a merge of a task over these inputs gives for each sample.
func (g grid) merges(want map[string]string, inputs ...string) {
	g.Helper()
	task := g.Run(append(append([]string{"submit", "--output", "o"}, inputs...), "--", "sh", "-c", "cat {inputs} >o")...)
	dir := g.TempDir()
	g.Run("get", g.Run("merge", task, "--wait", "--output", "o", "--", "sh", "-c", "cat {parts} >{output}"), dir)
	var manifest struct {
		Jobs []struct {
			Job     int
			Dataset string
		}
	}
	g.check(json.Unmarshal(must(os.ReadFile(dir+"/manifest.json"))(g), &manifest))
	got := map[string]string{}
	for _, job := range manifest.Jobs {
		got[job.Dataset] += strings.TrimSpace(string(must(os.ReadFile(fmt.Sprintf("%s/%d/o", dir, job.Job)))(g)))
	}
	if !maps.Equal(got, want) {
		g.Errorf("over %v the merge gave %v, want %v", inputs, got, want)
	}
}

func TestAnExtendedDatasetStaysOneSample(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.eras("early", "late", "last", "signal")
	g.Run("dataset", "add", "signal", "signal", "--meta", "xsec=2")
	early, late, last, signal := g.skim("early"), g.skim("late"), g.skim("last"), g.skim("signal")
	g.Run("dataset", "add", "skims", "--from-task", early, "--glob", "skim.txt")
	if _, said, _ := g.Try("dataset", "add", "skims", "--extend", "--from-task", late, "--from-task", last); !strings.Contains(said, "are one sample") {
		t.Errorf("an extension said %q", said)
	}
	if shown := g.Run("dataset", "show", "skims", "--json"); !strings.Contains(shown, `"samples"`) { // which is how it differs from an answer of release 0.7
		t.Errorf("its one sample is not named in %s", shown)
	}
	g.merges(map[string]string{"skims": "early late last"}, "--dataset", "skims")

	if _, said, _ := g.Try("dataset", "add", "skims", "--extend", "--from-task", signal); !strings.Contains(said, "keeps 2 samples apart") {
		t.Errorf("an extension with other metadata said %q", said)
	}
	g.merges(map[string]string{"early": "early late last", "signal": "signal"}, "--dataset", "skims")

	g.Run("dataset", "add", "apart", "--from-task", early, "--from-task", late, "--glob", "skim.txt")
	g.Run("dataset", "add", "apart", "--extend", "--from-task", last)
	g.merges(map[string]string{"early": "early", "late": "late", "last": "last"}, "--dataset", "apart")
}

func TestAnExtensionDoesNotTakeAnotherSampleForMoreOfTheSame(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.eras("early", "late", "last", "signal")
	g.Run("dataset", "add", "signal", "signal", "--meta", "xsec=1")
	early, late, last := g.skim("early"), g.skim("late"), g.skim("last")
	extend := func(name, task string, more ...string) []string {
		return append([]string{"dataset", "add", name, "--extend", "--from-task", task}, more...)
	}
	g.Run("dataset", "add", "mc", "--from-task", early, "--glob=skim.txt", "--meta=xsec=1", "--meta=sumw=9")
	g.refuses("would give them xsec=2", extend("mc", late, "--meta=xsec=2", "--meta=sumw=9")...)
	g.refuses("would give them sumw=4", extend("mc", late, "--meta=xsec=1", "--meta=sumw=4")...)
	g.refuses("would give them sumw=18", extend("mc", late, "--meta=xsec=1", "--meta=sumw=18")...)
	g.Run(extend("mc", late, "--meta=xsec=1", "--meta=sumw=18", "--replace-meta")...)
	g.Run(extend("mc", last, "--meta=xsec=2", "--meta=sumw=27", "--replace-meta")...)
	g.merges(map[string]string{"mc": "early late last"}, "--dataset", "mc")

	for _, factor := range []string{"lumi_weight", "xsec_over_sumw"} {
		g.Run("dataset", "add", factor, "--from-task", early, "--meta", factor+"=0.02")
		g.refuses("would give them", extend(factor, late, "--meta", factor+"=7.5")...)
	}
	g.Run("dataset", "add", "inherited", "--from-task", g.skim("signal"))
	g.refuses("would give them xsec=2", extend("inherited", late, "--meta=xsec=2")...)

	g.Run("dataset", "add", "late", "late", "--meta=sumw=1.8e1")
	g.Run("dataset", "add", "totals", "--from-task", early, "--meta=sumw=9")
	late = g.skim("late")
	g.refuses("would give them sumw=18", extend("totals", late, "--meta=sumw=18")...)
	g.Run(extend("totals", late, "--meta=sumw=27", "--replace-meta")...)
}

func TestAnExtensionDoesNotTakeAnotherSamplesTotalForTheSum(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.eras("signal", "background")
	g.Run("dataset", "add", "mc", "--from-task", g.skim("signal"), "--meta=sumw=9")
	g.refuses("would give them sumw=500", "dataset", "add", "mc", "--extend", "--from-task", g.skim("background"), "--meta=sumw=500")
}

func TestNoMergeAddsUpTwoInputTasksThatReadOneFile(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.eras("a", "b", "c")
	g.Run("dataset", "add", "early", "a", "b")
	g.Run("dataset", "add", "late", "b", "c")
	both := g.Run("submit", "--wait", "--input-task", g.skim("early"), "--input-task", g.skim("late"), "--glob", "skim.txt", "--", "sh", "-c", "cat {inputs} >skim.txt")
	apart := map[string]string{"early": "a b", "late": "b c"}
	g.merges(apart, "--input-task", both)
	g.Run("dataset", "add", "both", "--from-task", both)
	g.merges(apart, "--dataset", "both")
}

func TestAProductionSeesPastRemovedTasks(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.eras("early", "late")
	over := func(inputs ...string) string {
		return g.Run(append(append([]string{"submit", "--wait"}, inputs...), "--", "sh", "-c", "echo $TESS_TASK | cat - {inputs} >o; echo 0 >same")...)
	}
	past := func(removed int, inputs ...string) string {
		task := over(inputs...)
		for range removed {
			defer g.Run("rm", "--force", task)
			task = over("--input-task", task)
		}
		return task
	}
	join := func(a, b string) []string {
		return []string{"dataset", "add", "all", "--from-task", a, "--from-task", b}
	}
	early, late := past(1, "--dataset", "early"), past(2, "--dataset", "late")
	g.refuses(`have both read "early"`, join(early, past(2, "--dataset", "early"))...)
	g.Run(join(early, late)...)

	skim := over("--dataset", "late")
	ofSkim := past(1, "--input-task", skim)
	g.refuses(`have both read "late"`, join(late, ofSkim)...)
	g.refuses("cannot tell", join(ofSkim, over("--input-task", skim))...)
	g.Run(join(early, ofSkim)...)

	merged := g.Run("merge", skim, "--wait", "--output", "o", "--", "sh", "-c", "cat {parts} >{output}")
	g.Run("rm", "--force", skim)
	g.refuses(`have both read "late"`, join(late, merged)...)
	g.Run(join(early, merged)...)
}

// Bugs 6702 and 7105.
func TestOutputsOfOneNameAreOneSampleOnlyIfTheirMetadataAgrees(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.eras("early", "late", "last", "more")
	skim := func(era string, meta ...string) string {
		g.Run(append([]string{"dataset", "add", "ttbar", era}, meta...)...)
		return g.skim("ttbar")
	}
	early, late, last, more := skim("early", "--meta=xsec=800"), skim("late", "--meta=xsec=830"), skim("last"), skim("more", "--meta=xsec=800")
	g.refuses("have xsec=800, and others xsec=830", "dataset", "add", "skims", "--from-task", early, "--from-task", late)
	g.refuses("--meta xsec=VALUE", "dataset", "add", "skims", "--from-task", last, "--from-task", early)
	g.Run("dataset", "add", "given", "--from-task", early, "--from-task", late, "--glob=skim.txt", "--meta=xsec=815")
	g.merges(map[string]string{"given": "early late"}, "--dataset", "given")

	g.Run("dataset", "add", "skims", "--from-task", early, "--glob=skim.txt")
	g.refuses("and others xsec=830", "dataset", "add", "skims", "--extend", "--from-task", late)
	g.refuses("would give them xsec=830", "dataset", "add", "skims", "--extend", "--from-task", late, "--meta=xsec=830")
	g.Run("dataset", "add", "skims", "--extend", "--from-task", more)
	g.Run("dataset", "add", "skims", "--extend", "--from-task", late, "--meta=xsec=830", "--replace-meta")
	g.merges(map[string]string{"skims": "early late more"}, "--dataset", "skims")
}
