package rootfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestParquet(t *testing.T) {
	// testdata/make_parquet.py makes the file, and prints these places.
	x, jetPt := Ranges{{4, 199}, {688, 836}}, Ranges{{508, 688}, {1092, 1236}}
	var rd Reader
	data := read(t, "testdata/groups.parquet")
	if n, err := countIn(t, &rd, data, "any"); n != 30 || err != nil {
		t.Errorf("it has %d entries, %v", n, err)
	}
	if v, err := rd.View(t.Context(), fileOf(data), "any", nil); v != nil || err != nil {
		t.Errorf("its view is %v, %v", v, err)
	}
	// The footer says where columns start, so a gap before it keeps them out of the tail that readers take.
	footer := jetPt[len(jetPt)-1].End
	data = slices.Concat(data[:footer], make([]byte, parquetTail), data[footer:])
	for name, want := range map[string]Ranges{"x": x, "Jet.pt": jetPt} {
		got, err := locateIn(t, &rd, data, "any", name, "absent")
		if want = append(Ranges{{0, 4}, {int64(len(data) - parquetTail), int64(len(data))}}, want...).Merge(); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s is at %v, %v, want %v", name, got, err, want)
		}
		if learnt, err := rd.Learn(t.Context(), fileOf(data), got, true); err != nil || !slices.Equal(learnt.GetColumns(), []string{name}) {
			t.Errorf("%s is learnt as %v, %v", name, learnt, err)
		}
	}
	if _, err := countIn(t, &rd, data[:len(data)-1], "any"); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("a short file gives %v", err)
	}
}

func TestADamagedParquetFooterIsTheFilesFault(t *testing.T) {
	var rd Reader
	whole, random := read(t, "testdata/groups.parquet"), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		data := slices.Clone(whole)
		data[random.IntN(len(data))] ^= byte(1 + random.IntN(255))
		n, err := countIn(t, &rd, data, "any")
		_, other := rd.Locate(t.Context(), fileOf(data), []*api.Selection{api.NewSelection("any", []string{"x"})})
		for _, err := range []error{err, other} {
			if _, bad := errors.AsType[BadFileError](err); err != nil && !bad {
				t.Fatal(err)
			}
		}
		if err == nil && n != 30 {
			t.Fatalf("it has %d entries", n)
		}
	}
}

// Bug 7107.
func TestALaterRangeOfAParquetFileNeedsItsTotalsNamed(t *testing.T) {
	var rd Reader
	for pattern, want := range map[string]error{"other": MetadataError("sum/w"), "sum/w": nil, "sum/*": nil, "*": nil, AllMetadata: nil} {
		if v, err := rd.View(t.Context(), rows(t, "with-total"), "any", []string{pattern}); v != nil || !errors.Is(err, want) {
			t.Errorf("with %s, its view is %v, %v", pattern, v, err)
		}
	}
	if _, err := rd.View(t.Context(), rows(t, "input"), "any", nil); err != nil {
		t.Errorf("a file that has only Arrow's schema: %v", err)
	}
}

// Bug 6308.
func TestParquetMetadataNeedsNoValue(t *testing.T) {
	data := bytes.Replace(read(t, "testdata/skims/rows-with-total.parquet"), []byte("\x0acalibrated\x18\x00"), []byte("\x0acalibrated"), 1)
	length := data[len(data)-parquetTrailer:]
	binary.LittleEndian.PutUint32(length, binary.LittleEndian.Uint32(length)-2)
	if _, err := new(Reader).Befriend(t.Context(), fileOf(data), fileOf(data), "", ByOrigin); err != nil {
		t.Error(err)
	}
}

// Bug 8334.
func TestATotalIsFoundAmongALibrarysOwnMetadata(t *testing.T) {
	const frame = `{"index_columns": [{"kind": "range", "stop": 4000}], "columns": [{"name": "x1"}], %s"pandas_version": "3.0.6"}`
	for _, c := range []struct {
		key, value string
		want       bool
	}{
		{"pandas", fmt.Sprintf(frame, ``), false},
		{"pandas", fmt.Sprintf(frame, `"attributes": {}, `), false},
		{"pandas", fmt.Sprintf(frame, `"attributes": {"sample": "ttbar"}, `), false},
		{"pandas", fmt.Sprintf(frame, `"attributes": {"sumw": 12.5}, `), true},
		{"pandas", fmt.Sprintf(frame, `"attributes": {"k": NaN, "sumw": 12.5}, `), true},
		{"ak:parameters", `[{"optiontype_fields": ["x1"]}, {"RecordArray": {"__doc__": "\"pt\" > 20"}}]`, false},
		{"ak:parameters", `[{"optiontype_fields": ["x1"]}, {"RecordArray": {"sumw": 12.5}}]`, true},
		{"awkward_array_metadata", `{"x1": {"mask_type": null, "node_parameters": {}}}`, false},
		{"awkward_array_metadata", `{"x1": {"mask_type": null, "node_parameters": {"sumw": 3}}}`, true},
	} {
		if hasUsersNumber(c.key, c.value) != c.want {
			t.Errorf("%s = %s: want %v", c.key, c.value, c.want)
		}
	}
}
