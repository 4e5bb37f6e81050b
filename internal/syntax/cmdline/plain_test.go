package cmdline

import "testing"

func TestWhichScriptsFillAsIfPasted(t *testing.T) {
	known := []Value{Text("{job}", "3"), Text("{cut}", "2.5"), Text("{options}", "--cut 20")}
	for script, want := range map[string]bool{
		"prog {job} {cut} > out-{job}.txt": true, `echo "{options}"`: true, "awk '{print $1}' ${HOME}": true,
		"prog {options}": false, "echo ${job}": false, "echo {job}>file": false,
	} {
		if got := FillsAsPasted([]string{"sh", "-c", script}, known); got != want {
			t.Errorf("%s: got %v", script, got)
		}
	}
}
