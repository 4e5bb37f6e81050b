package job

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
)

// tree is files, and folders whose names end in a slash, as they are sent by content. They are few enough to need no pack.
func (m *machine) tree(files map[string]string) *api.Input {
	var sources []filetree.Source
	for name, text := range files {
		e := &filetree.Entry{Name: []byte(strings.TrimSuffix(name, "/")), ModifiedNs: 1e18}
		if strings.HasSuffix(name, "/") {
			e.Kind = filetree.Entry_KIND_FOLDER
		}
		sources = append(sources, filetree.Source{Entry: e, Data: []byte(text)})
	}
	draft, err := filetree.Scan(context.Background(), sources)
	if err == nil {
		err = draft.Store(context.Background(), func(context.Context, filetree.Pack) (string, error) { return "", io.ErrShortWrite })
	}
	if err != nil {
		m.t.Fatal(err)
	}
	index, _, err := draft.Encode()
	if err != nil {
		m.t.Fatal(err)
	}
	return m.input("bundle"+filetree.Suffix, string(index))
}

func TestEachStepGetsTheSentFilesAsTheyWereWithoutCopyingThem(t *testing.T) {
	m := newMachine(t)
	files := map[string]string{"d/": "", "d/e/": "", "d/e/gone": "G", "d/edit": "E", "d/keep": "KEEP KEEP", "d/mode": "M", "sly": "S", "top": "T", "swap/": "", "swap/x": "X"}
	const look = `cat d/e/gone d/edit d/keep sly top swap/x; echo; find . | wc -l; stat -c %a d/mode d/e; stat -c %z d/keep >born
`
	b := shell(look+`rm d/e/gone; echo >>d/edit; chmod 600 d/mode; chmod 500 d/e; touch -r sly ref; printf Z >sly; touch -r ref sly; : >d/new; mv swap other; ln -s other swap`, "{slice}")
	b.Bundle, b.Program.Slices, b.Program.Outputs, b.Program.Merge = m.tree(files), 3, []string{"born"}, []string{"sh", "-c", "sort -u {parts} | wc -l >{output}"}
	const clean = "GEKEEP KEEPSTX\n11\n644\n755\n"
	m.run(b).gives(map[string]string{"stdout": clean + clean + clean, "born": "1\n"})

	b = shell(`stat -c %z d/keep >born`)
	b.Bundle, b.Program.Outputs = m.tree(files), []string{"born"}
	born := m.run(b).files["born"]
	files["top"] = "edited"
	delete(files, "d/edit")
	b = shell(`cat top; ls d; stat -c %z d/keep >born`)
	b.Bundle, b.Program.Outputs = m.tree(files), []string{"born"}
	m.run(b).gives(map[string]string{"stdout": "editede\nkeep\nmode\n", "born": born})
	b.User = "another"
	if m.run(b).files["born"] == born {
		t.Error("another user's job got the same copy")
	}
}

func TestADamagedTreeIsFetchedAgain(t *testing.T) {
	m := newMachine(t)
	b := shell(`cat note; rm note`)
	b.Bundle = m.tree(map[string]string{"note": "whole"})
	m.run(b).gives(map[string]string{"stdout": "whole"})
	if err := os.WriteFile(filepath.Join(m.runner.software.trees()[0].Dir, "note"), []byte("wrong"), 0o644); err != nil {
		t.Fatal(err)
	}
	m.run(b).ends(machineAtFault, errDamaged.Error())
	m.run(b).gives(map[string]string{"stdout": "whole"})
}
