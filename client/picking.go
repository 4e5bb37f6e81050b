package client

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/glob"
)

// A picker chooses among a task's outputs. Without patterns it takes all.
type picker struct {
	patterns []string
	inSteps  bool // some job of the task has a folder for each step
}

func checkPatterns(patterns []string) error {
	for _, pattern := range patterns {
		if err := glob.Check(pattern); err != nil {
			return fmt.Errorf("%q: %w", pattern, err)
		}
	}
	return nil
}

func (c *Client) newPicker(ctx context.Context, task uint64, program *api.Program, patterns []string) (picker, error) {
	p := picker{patterns: patterns, inSteps: program.GetKeepSteps()}
	if len(patterns) == 0 || p.inSteps || !api.KeepsSteps(program, 2) {
		return p, nil
	}
	for job, err := range c.JobsAs(ctx, &api.JobsRequest{Task: task, WithPieces: true}) {
		if err != nil {
			return p, err
		}
		sizes := make([]int64, len(job.GetInputSizes()))
		if p.inSteps = api.KeepsSteps(program, api.StepsOf(program, job.GetArgs(), sizes).Count()); p.inSteps {
			break
		}
	}
	return p, nil
}

func (p picker) takes(name string) bool {
	return len(p.patterns) == 0 || slices.ContainsFunc(p.patterns, func(pattern string) bool { return p.fits(pattern, name) })
}

func (p picker) fits(pattern, name string) bool {
	return glob.StepsByName(name, p.inSteps).Picks(pattern, name)
}

// inSaves returns patterns for the names in a save, steps/N/NAME. They fit at least what p takes.
func (p picker) inSaves() (patterns []string) {
	for _, pattern := range p.patterns {
		patterns = append(patterns, pattern, stepsFolder+"/*/"+pattern)
		first, rest, _ := strings.Cut(path.Clean(pattern), "/")
		if p.inSteps && (rest != "" || strings.Contains(first, "step-") || glob.Match(first, "step-0")) {
			patterns = append(patterns, path.Join(stepsFolder, "*", rest))
		}
	}
	if patterns == nil {
		return []string{stepsFolder}
	}
	return patterns
}
