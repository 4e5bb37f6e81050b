package catalog

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// TestAProvenAppendSharesAnEntryOnlyWhileAllEvidenceAgrees plays steps on one path. "read STAMPS" is a first read of the
// last entry, and "old STAMPS" a listing under release 0.5. Any other is a listing, with the entry and origins that it must get.
func TestAProvenAppendSharesAnEntryOnlyWhileAllEvidenceAgrees(t *testing.T) {
	for name, steps := range map[string]string{
		"unchanged":                  "a=1 a/mark=1 > 1; read a=1 a/mark=1; a=1 a/mark=1 > 1",
		"another inode":              "a=1 a/mark=1 > 1; read a=1 a/mark=1; a=1 a/mark=2 > 2; read a=1 a/mark=2; a=1 a/mark=1 > 1",
		"warm across the upgrade":    "old a=1; read a=1; a=1 a/mark=1 > 1; a=1 a/mark=2 > 2",
		"swapped before the upgrade": "old a=1; read a=1; a=1 a/mark=2 hash=9 > 2",
		"an equal adler32":           "adler=7 > 1; adler=7 > 1; read a=1; adler=7 a=1 > 1; adler=7 > 2; read a=1; adler=7 a=2 > 3",
		"a date alone":               "a=1 a/weak=1 > 1; read a=1 a/weak=1; a=1 a/weak=1 hash=1 > 1; a=1 a/weak=1 hash=9 > 2; read a=1 a/weak=1; a=1 a/weak=1 > 3",
		"a lagging mirror":           "a=1 b=1 > 1; read a=1; a=2 b=1 > 2 a; a=2 b=1 > 2 a; read a=2; a=2 b=1 > 2 a; a=3 b=1 > 3 a",
		"a mirror that moves":        "a=1 b=1 > 1; read a=1; a=2 b=1 > 2 a; read a=2; a=2 b=2 > 3",
		"a mirror that proves it":    "a=1 b=1 > 1; read a=1; a=2 b=1 > 2 a; read a=2; read b=2; a=2 b=2 > 2",
		"only the old is left":       "a=1 b=1 > 1; read a=1; a=2 b=1 > 2 a; b=1 > 1",
		"an unread list lets any in": "old; a=1 b=1 > 1; a=2 b=1 > 2 a; > 2",
		"a copy never compared":      "a=1 > 1; read a=1; a=1 b=1 > 2; b=1 > 2",
		"read from a list":           "> 1; read a=1; a=1 b=2 hash=0 > 2",
		"a copy compared later":      "> 1; read a=1; a=1 b=1 hash=1 > 1; a=1 b=1 > 1; b=1 > 1",
		"a new mode, the same bytes": "a=1 b=1 > 1; read a=1; a=2 b=1 hash=1 > 2; a=2 b=1 > 2",
		"copies that differ":         "a=1 b=1 > 1; read a=1; a=2 b=1 hash=0 > 2 a",
		"whose change still shows":   "a=1 > 1; read a=1; a=1 b=1 hash=1 > 1; a=1 b=2 > 2 b",
		"a restore":                  "> 1; restore; > 2; > 2; restore; a=1 > 3",
		"a restore after the read":   "a=1 > 1; read a=1; restore; a=1 > 1",
	} {
		f, last := newFixture(t), uint64(0)
		for i, step := range strings.Split(steps, ";") {
			given, want, _ := strings.Cut(step, ">")
			file, verb := &api.File{Path: "p", Size: 10, Stamps: map[string]uint64{}}, ""
			for word := range strings.FieldsSeq(given) {
				key, digits, isPair := strings.Cut(word, "=")
				switch n, _ := strconv.ParseUint(digits, 10, 8); {
				case !isPair:
					verb = word
				case key == "adler":
					file.Adler32 = new(uint32(n))
				case key == "hash":
					file.Hash = []byte{byte(n)}
				default:
					file.Stamps[key] = n
				}
			}
			a := &Append{Key: fmt.Sprint(i), Name: fmt.Sprint("d", i), Files: []*api.File{file}, Seal: &Seal{}}
			switch verb {
			case "read":
				f.apply(&Command{Kind: &Command_SetHash{&api.SetHashRequest{File: last, Hash: []byte{byte(last)}, Stamps: file.GetStamps()}}})
			case "restore":
				tx := &record.Txn{Batch: f.db.NewIndexedBatch()}
				SkipVersions(tx, 1000)
				f.check(tx.Batch.Commit(nil))
			case "old":
				f.append(a, nil)
				last = f.ids(a.GetName(), 0)[0]
			default:
				f.check(f.apply(&Command{Kind: &Command_ProvenAppend{a}}).Err)
				last = f.ids(a.GetName(), 0)[0]
				entry, err := File(f.db, last)
				f.check(err)
				if got := strings.TrimSpace(fmt.Sprint(last, " ", strings.Join(entry.GetOrigins(), " "))); got != strings.TrimSpace(want) {
					t.Errorf("%s, at %q: got %s", name, step, got)
				}
			}
		}
	}
}

func TestAMirrorLagsOnlyWhileTheBytesMayDiffer(t *testing.T) {
	for hash, want := range map[byte]bool{1: false, 2: true} {
		f := newFixture(t)
		var id uint64
		for i, read := range []byte{1, hash} {
			file := &api.File{Path: "p", Size: 10, Stamps: map[string]uint64{"a": uint64(i + 1), "b": 1}}
			if doubt, err := Doubtful(f.db, file, ""); err != nil || doubt != (i == 1) {
				t.Errorf("listing %d is doubtful: %v, %v", i, doubt, err)
			}
			name := fmt.Sprint("d", i)
			f.check(f.apply(&Command{Kind: &Command_ProvenAppend{&Append{Key: name, Name: name, Files: []*api.File{file}, Seal: &Seal{}}}}).Err)
			id = f.ids(name, 0)[0]
			f.apply(&Command{Kind: &Command_SetHash{&api.SetHashRequest{File: id, Hash: []byte{read}}}})
		}
		entry, err := File(f.db, id)
		f.check(err)
		if lags, err := Lags(f.db, entry, "b", map[string]uint64{"b": 1}); err != nil || lags != want {
			t.Errorf("with hash %d the mirror lags: %v, %v", hash, lags, err)
		}
	}
}

func TestFilesAreAllNewOnlyIfNoneIsKnownOrRepeated(t *testing.T) {
	f := newFixture(t)
	f.append(&Append{Owner: "ada", Key: "k", Name: "d", Files: files(5, 6)}, nil)
	for _, c := range []struct {
		files []*api.File
		want  bool
	}{
		{files(0, 5), true}, {files(6, 9), true},
		{files(0, 6), false}, {files(5, 9), false}, {files(0, 9), false},
		{append(files(7, 9), files(5, 6)...), false}, {append(files(0, 2), files(1, 2)...), false},
	} {
		if got, err := AllNew(f.db, c.files); got != c.want || err != nil {
			t.Errorf("%v: got %t, %v", c.files, got, err)
		}
	}
}
