// Package promisetest checks what a user has got back from a grid against its promises.
package promisetest

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/api"
)

// Outcomes lists a job's attempts that ended in one way.
func Outcomes(job *api.Job, of api.Outcome) []*api.Attempt {
	return slices.DeleteFunc(slices.Clone(job.GetAttempts()), func(a *api.Attempt) bool { return a.GetOutcome() != of })
}

// CommittedOnce checks a job whose program never fails: no attempt was blamed on it, one committed, and its pieces, if any, cover its steps.
func CommittedOnce(job *api.Job) error {
	wins := Outcomes(job, api.Outcome_OUTCOME_SUCCEEDED)
	if len(Outcomes(job, api.Outcome_OUTCOME_FAILED)) > 0 || len(wins) != 1 {
		return fmt.Errorf("it had the attempts %v", job.GetAttempts())
	}
	return Covered(job, wins[0])
}

// Pieces lists, in step order, the finished pieces that the winner may have merged.
func Pieces(job *api.Job, won *api.Attempt) []*api.Attempt {
	beforeRetry := func(a *api.Attempt) bool { return a.GetId().GetTask() != won.GetId().GetTask() }
	done := slices.DeleteFunc(Outcomes(job, api.Outcome_OUTCOME_PIECE_DONE), beforeRetry)
	slices.SortStableFunc(done, func(a, b *api.Attempt) int { return int(a.GetId().GetPiece()) - int(b.GetId().GetPiece()) })
	return done
}

// Covered checks the attempts of a job that has committed, if it ran in pieces.
func Covered(job *api.Job, won *api.Attempt) error {
	if won.GetId().GetPiece() == 0 {
		return nil
	}
	reached := map[uint32]bool{0: true}
	for _, a := range Pieces(job, won) {
		reached[a.GetEndStep()] = reached[a.GetEndStep()] || reached[a.GetId().GetPiece()]
	}
	if !reached[won.GetSteps()] || won.GetId().GetPiece() != won.GetSteps() {
		return fmt.Errorf("its finished pieces do not cover its steps: %v", job.GetAttempts())
	}
	ids := map[[3]uint64]bool{}
	for _, a := range job.GetAttempts() {
		id := [3]uint64{a.GetId().GetTask(), uint64(a.GetId().GetPiece()), uint64(a.GetId().GetAttempt())}
		if ids[id] || a.GetOutcome() == api.Outcome_OUTCOME_UNSPECIFIED {
			return fmt.Errorf("it has committed, with an attempt that runs or is listed twice: %v", job.GetAttempts())
		}
		ids[id] = true
	}
	return nil
}

const deliveryLists = ".tess-lists/"

// JobsFiles reads the jobs' files in a folder that `get` or a delivery has written.
func JobsFiles(dir string) (map[string]string, error) {
	got := map[string]string{}
	return got, fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && strings.Contains(name, "/") && !strings.HasPrefix(name, deliveryLists) {
			var text []byte
			text, err = os.ReadFile(filepath.Join(dir, name))
			got[name] = string(text)
		}
		return err
	})
}

// SameFiles checks that the files are exactly those wanted, apart from empty ones.
func SameFiles(got, want map[string]string) error {
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got))) {
		if content := got[name]; content != want[name] {
			same := 0
			for same < min(len(content), len(want[name])) && content[same] == want[name][same] {
				same++
			}
			from := max(0, same-100)
			return fmt.Errorf("%s is, from byte %d, %.300q, not %.300q", name, from, content[from:], want[name][from:])
		}
	}
	return nil
}
