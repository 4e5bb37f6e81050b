package plan

import (
	"encoding/json"
	"slices"
	"sort"
	"strconv"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/cmdline"
)

// Width is how many files go with each input: itself, and its friends.
func (p Plan) Width() int { return 1 + len(p.b.GetFriends()) }

// Files returns the range of Binding.Paired that a step reads.
func (p Plan) Files(step int) (from, to int) {
	from, to = p.Inputs(step)
	return from * p.Width(), to * p.Width()
}

// friends are those of a step's inputs, given the name by which the program knows each file of Binding.Data.
func (p Plan) friends(step int, file func(int) string) (values []cmdline.Value) {
	for k, named := range p.b.GetFriends() {
		v := cmdline.Value{Name: "{" + named.GetName() + "}", List: !p.Listed.PerInput, Paired: true, File: true}
		for i, to := p.Files(step); i < to; i += p.Width() {
			v.Items = append(v.Items, file(i+1+k))
		}
		values = append(values, v)
	}
	return values
}

// common is likewise the files of --with.
func (p Plan) common(file func(int) string) (values []cmdline.Value) {
	next := len(p.b.GetInputs()) * p.Width()
	for _, named := range p.b.GetWith() {
		v := cmdline.Value{Name: "{" + named.GetName() + "}", List: len(named.GetInputs()) != 1, File: true}
		for range named.GetInputs() {
			v.Items, next = append(v.Items, file(next)), next+1
		}
		values = append(values, v)
	}
	return values
}

// Changing names the placeholders of the command that change from step to step, beside {input}, {slice}, {first} and {last}.
func (p Plan) Changing() (names []string) {
	if p.b.GetSeeds() != nil {
		names = append(names, api.SeedName)
	}
	names = append(names, api.StepName)
	for _, named := range p.b.GetFriends() {
		if p.Listed.PerInput {
			names = append(names, named.GetName())
		}
	}
	return slices.DeleteFunc(names, func(name string) bool {
		_, isLabel := p.b.GetLabels()[name]
		return isLabel || !cmdline.Uses(p.Words, "{"+name+"}")
	})
}

// seedPlace says which of the job's seeds a run has that starts at a step. A range has the same one wherever the job was cut.
func (p Plan) seedPlace(step int, c Counted) int {
	if !c.Covers(step) {
		return step
	}
	if each := int(p.b.GetProgram().GetSeedsPerFile()); each > 0 {
		return c.Base/c.Steps*each + c.Place(step-c.Base)
	}
	return c.Base + sort.Search(step-c.Base, func(i int) bool { return c.First(i) == c.First(step-c.Base) })
}

// Own returns the {seed} and {tess.step} of a run that starts at a step. trees has, by friend, the tree that goes with the input's.
func (p Plan) Own(step int, c Counted, trees map[string]string) (values []cmdline.Value) {
	about := struct {
		Dataset  string            `json:"dataset"`
		Meta     map[string]string `json:"meta,omitempty"`
		Labels   map[string]string `json:"labels,omitempty"`
		Path     string            `json:"path,omitempty"`
		FileSeed uint64            `json:"file_seed,omitempty"`
		Entropy  []uint64          `json:"entropy,omitempty"` // which no other input of any task has
		Trees    map[string]string `json:"trees,omitempty"`
	}{Dataset: p.b.GetDataset(), Meta: p.b.GetMeta(), Labels: p.b.GetLabels(), Trees: trees}
	names, seeds := p.Changing(), p.b.GetSeeds()
	if slices.Contains(names, api.SeedName) {
		values = append(values, cmdline.Text("{"+api.SeedName+"}", strconv.FormatUint(seeds.Of(p.seedPlace(step, c)), 10)))
	}
	if !slices.Contains(names, api.StepName) {
		return values
	}
	if i, _ := p.Inputs(step); p.Listed.PerInput {
		about.Path = p.b.GetInputs()[i].GetFile().Shown()
	}
	if slice, _ := p.SliceOf(step); seeds != nil {
		place := p.seedPlace(step-slice, c)
		about.FileSeed, about.Entropy = seeds.Of(place), []uint64{seeds.GetKey(), seeds.GetUserKey(), seeds.GetFirst() + uint64(place)}
	}
	text, _ := json.Marshal(about) // which cannot fail for texts and numbers
	return append(values, cmdline.Text("{"+api.StepName+"}", string(text)))
}

// Told returns what a program that stays up is told of a step, for each name of Changing.
func (p Plan) Told(step int, file func(int) string, own []cmdline.Value) (lines []string) {
	known := append(p.friends(step, file), own...)
	for _, name := range p.Changing() {
		lines = append(lines, cmdline.Replace("{"+name+"}", known, func(text string) string { return text }))
	}
	return lines
}
