package outputs

import (
	"errors"
	"io/fs"
	"path"
	"strings"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/syntax/glob"
)

// find returns every name that an output pattern stands for, as the program would see them: those that fit it, and its own text.
// It looks behind links too, so that what lies there is kept or named, and never passed over.
func find(view *sandbox.View, pattern string) ([]string, error) {
	s := &search{View: view, noted: map[string]bool{}}
	names, err := glob.Find(s, pattern)
	if err != nil {
		return nil, err
	}
	if _, err := view.Stat(pattern); err == nil {
		names = append(names, pattern)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if !strings.Contains(pattern, "**") {
		return names, nil
	}
	behind, err := s.behindLinks(pattern)
	return append(names, behind...), err
}

// behindLinks finds what fits a pattern behind the links that ** has passed over, unless it fits under its own name too.
func (s *search) behindLinks(pattern string) (names []string, err error) {
	searched := map[string]bool{}
	for i, direct := 0, len(s.links); i < len(s.links); i++ {
		link := s.links[i]
		at, info, err := s.Resolve(link, nil)
		if fault.OfMachine(err) {
			return nil, err
		}
		from, _, _ := s.Resolve(path.Dir(link), nil) // it has just been listed
		if err != nil || !info.IsDir() || strings.HasPrefix(from+"/", strings.TrimSuffix(at, "/")+"/") || i >= direct && searched[at] {
			continue // there is no folder, or it leads round in a circle
		}
		searched[at] = true
		behind, err := glob.Find(s, glob.Escape(link)+"/**/*")
		if err != nil {
			return nil, err
		}
		for _, name := range behind {
			own, inWork := s.InWork(at + strings.TrimPrefix(name, link))
			if glob.Match(pattern, name) && (!inWork || !glob.Match(pattern, own)) {
				names = append(names, name)
			}
		}
	}
	return names, nil
}

// search is a view that notes the links in the folders that are listed.
type search struct {
	*sandbox.View
	links []string
	noted map[string]bool
}

func (s *search) ReadDir(name string) ([]fs.DirEntry, error) {
	if err := workdir.CheckPath(name); err != nil {
		return nil, err
	}
	entries, err := s.View.ReadDir(name)
	for _, entry := range entries {
		if link := path.Join(name, entry.Name()); entry.Type()&fs.ModeSymlink != 0 && !s.noted[link] {
			s.links, s.noted[link] = append(s.links, link), true
		}
	}
	return entries, err
}
