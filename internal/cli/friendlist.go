package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/textfile"
)

// applyFriendLists gives each friend its pairs. A list that a task file names lies beside that.
func (o *taskOptions) applyFriendLists(spec *api.TaskSpec) error {
	for k, lists := range []settings{o.fileLists, o.FriendList} {
		given := map[string]bool{} // by these, which take the place of a task file's
		for _, list := range lists {
			name, path, _ := strings.Cut(list, "=")
			i := slices.IndexFunc(spec.GetFriends(), func(s *api.SecondInput) bool { return s.GetName() == name })
			switch {
			case name == "" || path == "":
				return fmt.Errorf("friend-list %q: write it like NAME=FILE", list)
			case i < 0:
				return fmt.Errorf("--friend-list %s=%s needs --friend %[1]s=SOURCE", name, path)
			case given[name]:
				return fmt.Errorf("--friend-list is given twice for %s: put all of its pairs in one file", name)
			case k == 0:
				path = o.beside(path)
			}
			pairs, err := readPairs(path)
			if err != nil {
				return fmt.Errorf("--friend-list: %w", err)
			}
			spec.Friends[i].Pairs, given[name] = pairs, true
		}
	}
	return nil
}

// readPairs reads lines of an input and its friend. A tab parts them, or else a comma, or else spaces.
func readPairs(path string) (map[string]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	pairs := map[string]string{}
	for line, err := range textfile.Lines(file) {
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if strings.HasPrefix(line.Text, "#") {
			continue
		}
		names := strings.Fields(line.Text)
		for _, separator := range []string{",", "\t"} {
			if strings.Contains(line.Text, separator) {
				names = slices.DeleteFunc(strings.Split(line.Text, separator), func(name string) bool { return strings.TrimSpace(name) == "" })
			}
		}
		for i, name := range names {
			if names[i] = strings.TrimPrefix(strings.Trim(name, ` "`), "./"); names[i] != "/" {
				names[i] = strings.TrimPrefix(names[i], "/")
			}
		}
		switch {
		case len(names) != 2 || slices.Contains(names, "") || strings.HasSuffix(names[0], "/") != strings.HasSuffix(names[1], "/"):
			return nil, fmt.Errorf("%s, line %d: write an input and its friend, or two folders that each end in /", path, line.Number)
		case pairs[names[0]] != "" && pairs[names[0]] != names[1]:
			return nil, fmt.Errorf("%s, line %d: %s already has the friend %s", path, line.Number, names[0], pairs[names[0]])
		}
		pairs[names[0]] = names[1]
	}
	if len(pairs) == 0 {
		return nil, fmt.Errorf("%s has no pairs", path)
	}
	return pairs, nil
}
