package split

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
)

func TestANearMissInAFormulaIsRefused(t *testing.T) {
	check := func(script string, text ...string) error {
		spec := &api.TaskSpec{Program: &api.Program{Command: []string{"sh", "-c", script}}, Text: text}
		return CheckBraces(spec, []*catalog.Variant{{Labels: map[string]string{"mass": "1", "n": "2", "jet": "3"}}})
	}
	for _, formula := range []string{"job_id:04d", "1000+jobid", "JOB+1", "jbo:04d", "slice_index*2", "Mass:.1f", "int(mas)*2"} {
		for _, script := range []string{`a --seed "%s"`, `a "x_%s.root" | awk '{print $2}'`, `awk -v "s=%s" '{print s}'`} {
			script = strings.Replace(script, "%s", "{"+formula+"}", 1)
			if check(script) == nil {
				t.Errorf("%s is accepted", script)
			}
			if err := check(script, formula); err != nil {
				t.Errorf("%s, with --text: %v", script, err)
			}
		}
	}
	for _, script := range []string{`a m_{job_id:04d}`, `awk 'BEGIN{srand({jobid+1})}'`, `a {offset+jobid}`, `a "{ job_id }"`} {
		if check(script) == nil {
			t.Errorf("%s is accepted", script)
		}
	}
	for _, script := range []string{
		`a 'N_{jets}' 'N_{b-jets}' 'N_{jets+1}' '$2^{N-1}$' '#it{Z + jets}' '#sqrt{N*2}' '\text{Events / jobs}'`,
		`awk '{jobs++} {jobs[$1]++} END {print jobs / 2}'`, `jq '{jobs:1}, {job_id: .id}'`, `a '{job_id: 1}' ${JOB_ID:-1} 'rgx{jets.*}'`,
		`python3 -c 'print(f"{total:04d} {len(files)}")'`,
	} {
		if err := check(script); err != nil {
			t.Errorf("%s: %v", script, err)
		}
	}
}
