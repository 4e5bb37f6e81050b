// Package friends finds the one file that pairs with each input. It never goes by order, which one missing file would shift.
package friends

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"example.org/tess/api"
)

// separators may begin the ending of a friend's name.
const separators = "._-"

// A Candidate is a file that may be an input's friend.
type Candidate struct {
	File *api.File
	// The rest is for an output of a job.
	From   *api.File // the one input that it was made from, if that is known
	Doubt  string    // or else why not
	Labels map[string]string
	Among  Stems // of its job's inputs, if From is not known

	pairedWith *api.File
}

// take fails if it is already another input's friend.
func (c *Candidate) take(input *api.File) error {
	if c.pairedWith != nil && identify(c.pairedWith) != identify(input) {
		return fmt.Errorf("%s would pair with both %s and %s, so one of them has no friend of its own", c.File.Shown(), c.pairedWith.Shown(), input.Shown())
	}
	c.pairedWith = input
	return nil
}

// Stems has the names of some files, without folders, by each with any of its extensions left off. One that several share has none.
type Stems map[string]string

// Add takes a file's path.
func (s Stems) Add(file string) {
	name := strings.TrimSuffix(path.Base(file), path.Ext(file))
	for stem, longer := name, ""; stem != longer; stem, longer = strings.TrimSuffix(stem, path.Ext(stem)), stem {
		if other, taken := s[stem]; !taken || stem == name {
			s[stem] = name
		} else if other != name && other != stem {
			s[stem] = ""
		}
	}
}

// separate reports whether two files are named after different ones.
func (s Stems) separate(a, b *api.File) bool {
	x, y := s.of(a), s.of(b)
	return x != "" && y != "" && x != y
}

// of returns the name with the longest stem that a file's name has between separators, or nothing.
func (s Stems) of(f *api.File) string {
	var longest string
	name, starts := path.Base(f.GetPath())+".", []int{0}
	for end := 0; end < len(name) && len(s) > 0; end++ {
		if !strings.Contains(separators, name[end:end+1]) {
			continue
		}
		for _, start := range starts {
			if end-start > len(longest) && s[name[start:end]] != "" {
				longest = name[start:end]
			}
		}
		starts = append(starts, end+1)
	}
	return s[longest]
}

// A Set is the files of one --friend.
type Set struct {
	byKey map[key][]*Candidate
	doubt string
	pairs map[string]string // see Listed
	named bool
	known func(path string) bool

	compared map[[2]string]int // counts pairs, by the folders of input and friend
}

// A key is a way to a candidate. It has one of these.
type key struct {
	madeFrom identity
	run      identity
	name     string
	stem     string
}

// identity tells files apart even before outputs have their ids.
type identity struct {
	id           uint64
	object, path string
}

func identify(f *api.File) identity {
	if f.GetObject() != "" {
		return identity{object: f.GetObject(), path: f.GetPath()}
	}
	return identity{id: f.GetId()}
}

// runOf is the same for the outputs that one run of a program left in one folder.
func runOf(f *api.File) identity { return identity{object: f.GetObject(), path: path.Dir(f.GetPath())} }

// Outputs pairs each with the input that it was made from, or else with an input that was made beside it,
// unless their names say that they come from different inputs of that job.
func Outputs(outputs []*Candidate) *Set {
	s := &Set{byKey: map[key][]*Candidate{}}
	for _, c := range outputs {
		s.add(key{run: runOf(c.File)}, c)
		if c.From != nil {
			s.add(key{madeFrom: identify(c.From)}, c)
		} else if s.doubt == "" {
			s.doubt = c.Doubt
		}
	}
	return s
}

// Named pairs files by their paths below the folder that they are all in, which an input's path must end with.
// That only proposes a pair, which the pilot takes if all their event numbers agree.
// They may have an ending in common, such as _scores.root, where the inputs have an extension. known tells the paths of the archive.
func Named(files []*Candidate, known func(path string) bool) *Set {
	s := &Set{byKey: map[key][]*Candidate{}, named: true, known: known, compared: map[[2]string]int{}}
	top, ending := path.Split(files[0].File.GetPath())
	for _, c := range files {
		for !strings.HasPrefix(c.File.GetPath(), top) {
			top, _ = path.Split(strings.TrimSuffix(top, "/"))
		}
		for !strings.HasSuffix(c.File.GetPath(), ending) {
			ending = ending[1:]
		}
	}
	for _, c := range files {
		name := c.File.GetPath()[len(top):]
		s.add(key{name: name}, c)
		for i := range ending {
			// A number may be all that tells the friend of a_2.root from that of a.root.
			if tail := ending[i:]; strings.ContainsAny(tail[:1], separators) && !strings.ContainsAny(tail[1:min(2, len(tail))], "0123456789") {
				s.add(key{stem: strings.TrimSuffix(name, tail)}, c)
			}
		}
	}
	return s
}

func (s *Set) add(k key, c *Candidate) { s.byKey[k] = append(s.byKey[k], c) }

// keys lists the ways to an input's friend, the surest first.
func (s *Set) keys(input *api.File) (keys []key) {
	if !s.named {
		return []key{{madeFrom: identify(input)}, {run: runOf(input)}}
	}
	for rest, more := input.GetPath(), true; more; _, rest, more = strings.Cut(rest, "/") {
		keys = append(keys, key{name: rest}, key{stem: strings.TrimSuffix(rest, path.Ext(rest))})
	}
	return keys
}

// Pair returns the friend of an input of a job that has some labels. It fails if there is none, if there are several,
// or if another input has had the same.
func (s *Set) Pair(input *api.File, labels map[string]string) (*api.File, error) {
	if s.pairs != nil {
		return s.listed(input)
	}
	for _, k := range s.keys(input) {
		fit := slices.DeleteFunc(slices.Clone(s.byKey[k]), func(c *Candidate) bool {
			return !s.named && identify(c.File) == identify(input) || differ(c.Labels, labels) || c.Among.separate(c.File, input)
		})
		switch {
		case len(fit) == 0:
			continue
		case len(fit) > 1:
			return nil, fmt.Errorf("%s pairs with both %s and %s: choose with a pattern, as in NAME=task:17:scores.root, or give the jobs the same labels",
				input.Shown(), fit[0].File.Shown(), fit[1].File.Shown())
		}
		if rival := s.rival(input, fit[0].File); rival != "" {
			return nil, fmt.Errorf("%s has no friend: by its path, %s is that of %s", input.Shown(), fit[0].File.Shown(), rival)
		}
		return fit[0].File, fit[0].take(input)
	}
	switch {
	case s.named:
		return nil, fmt.Errorf("no file pairs with %s: a friend has its input's name, and any folders that tell the friends apart are named as the inputs' are. Otherwise give --friend-list", input.Shown())
	case s.doubt != "":
		return nil, fmt.Errorf("no output is known to be made from %s: %s", input.Shown(), s.doubt)
	}
	return nil, fmt.Errorf("no output was made from %s", input.Shown())
}

// rival returns a file of the archive whose path is more like a friend's than the input's is. Where all friends are
// in scores/ttbar, that keeps them from data/wjets, whose files may have the same names and entries as those of data/ttbar.
func (s *Set) rival(input, friend *api.File) string {
	if !s.named {
		return ""
	}
	// Folders at other depths take many lookups, and what they show holds for a whole folder, so its first inputs stand for it.
	const thorough = 32
	folders := [2]string{path.Dir(input.GetPath()), path.Dir(friend.GetPath())}
	s.compared[folders]++
	for _, name := range nearer(input.GetPath(), friend.GetPath(), s.compared[folders] <= thorough) {
		if (name != friend.GetPath() || friend.GetObject() != "") && s.known(name) {
			return name
		}
	}
	return ""
}

// nearer lists the paths that an input's becomes with one of a friend's folders, or with more of its name.
func nearer(input, friend string, anyDepth bool) (paths []string) {
	ours, theirs := strings.Split(input, "/"), strings.Split(friend, "/")
	for i, own := range ours[:len(ours)-1] {
		for k, folder := range theirs[:len(theirs)-1] {
			level := len(ours)-i == len(theirs)-k
			amongFriends := slices.Equal(ours[:i], theirs[:k]) // as is an earlier version of them
			if level && own != folder || anyDepth && !amongFriends && !slices.Contains(theirs, own) && !slices.Contains(ours, folder) {
				paths = append(paths, path.Join(slices.Concat(ours[:i], []string{folder}, ours[i+1:])...))
			}
		}
	}
	extension := path.Ext(input)
	stem := strings.TrimSuffix(input, extension)
	ending := strings.TrimPrefix(path.Base(friend), path.Base(stem))
	for i := 1; i < len(ending); i++ {
		if strings.ContainsAny(ending[i:i+1], separators) {
			paths = append(paths, stem+ending[:i]+extension)
		}
	}
	return paths
}

func differ(a, b map[string]string) bool {
	for name, value := range a {
		if other, has := b[name]; has && other != value {
			return true
		}
	}
	return false
}
